#include "mount/prefetch/elf_layout.h"

#include <elf.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <map>
#include <ranges>

namespace wick::mount {
namespace {

// The file is a user's, so none of its counts is trusted.
constexpr uint64_t kMostRecords = 1024;

template <typename Record>
Result<std::vector<Record>> read_records(const ElfLayout::Read& read, uint64_t offset, uint64_t count) {
  const Bytes bytes = WICK_TRY(read({offset, std::min(count, kMostRecords) * sizeof(Record)}));
  std::vector<Record> records(bytes.size() / sizeof(Record));
  if (records.empty()) return fail(Code::invalid);
  std::memcpy(records.data(), bytes.data(), records.size() * sizeof(Record));
  return records;
}

Result<std::vector<Elf64_Phdr>> read_segments(const ElfLayout::Read& read) {
  const Elf64_Ehdr header = WICK_TRY(read_records<Elf64_Ehdr>(read, 0, 1)).front();
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64)
    return fail(Code::invalid);
  return read_records<Elf64_Phdr>(read, header.e_phoff, header.e_phnum);
}

uint64_t offset_of(uint64_t address, const std::vector<Elf64_Phdr>& segments) {
  for (const Elf64_Phdr& each : segments) {
    if (each.p_type == PT_LOAD && address - each.p_vaddr < each.p_filesz)
      return address - each.p_vaddr + each.p_offset;
  }
  return 0;
}

Result<std::string> read_text(const ElfLayout::Read& read, uint64_t offset) {
  const Bytes bytes = WICK_TRY(read({offset, PATH_MAX}));
  return std::string(bytes.view().substr(0, bytes.view().find('\0')));
}

}  // namespace

Result<ElfLayout> ElfLayout::read_from(const Read& read) {
  const std::vector<Elf64_Phdr> segments = WICK_TRY(read_segments(read));
  const auto dynamic = std::ranges::find(segments, PT_DYNAMIC, &Elf64_Phdr::p_type);
  if (dynamic == segments.end()) return fail(Code::invalid);
  std::vector<Elf64_Dyn> tags =
      WICK_TRY(read_records<Elf64_Dyn>(read, dynamic->p_offset, dynamic->p_filesz / sizeof(Elf64_Dyn)));
  tags.erase(std::ranges::find(tags, DT_NULL, &Elf64_Dyn::d_tag), tags.end());
  std::map<int64_t, uint64_t> value;
  for (const Elf64_Dyn& tag : tags) value[tag.d_tag] = tag.d_un.d_val;

  ElfLayout layout;
  const uint64_t texts = offset_of(value[DT_STRTAB], segments);
  // No tag gives the size of the symbols or of their hashes, but linkers put both just before their names.
  const uint64_t symbols =
      std::min({offset_of(value[DT_GNU_HASH], segments), offset_of(value[DT_SYMTAB], segments), texts});
  const uint64_t before_texts = std::min(texts - symbols, 2 * value[DT_STRSZ]);
  layout.read_at_start_ = {{texts - before_texts, before_texts + value[DT_STRSZ]},
                           {offset_of(value[DT_RELA], segments), value[DT_RELASZ]},
                           {offset_of(value[DT_JMPREL], segments), value[DT_PLTRELSZ]},
                           {offset_of(value[DT_INIT], segments), 1},
                           {offset_of(value[DT_FINI], segments), 1}};
  for (const Elf64_Phdr& each : segments) {
    if (each.p_type == PT_LOAD && (each.p_flags & PF_W) != 0)
      layout.read_at_start_.push_back({each.p_offset, each.p_filesz});
  }
  for (const Elf64_Dyn& tag : tags) {
    if (tag.d_tag == DT_NEEDED) layout.libraries_.push_back(texts + tag.d_un.d_val);
    if (tag.d_tag == DT_RUNPATH || tag.d_tag == DT_RPATH)
      layout.search_paths_.push_back(texts + tag.d_un.d_val);
  }
  return layout;
}

Result<ElfLayout::Dependencies> ElfLayout::dependencies(const Read& read) const {
  Dependencies found;
  for (const uint64_t offset : libraries_) found.libraries.push_back(WICK_TRY(read_text(read, offset)));
  for (const uint64_t offset : search_paths_) {
    const std::string list = WICK_TRY(read_text(read, offset));
    for (const auto folder : std::views::split(list, ':'))
      found.search_path.emplace_back(folder.begin(), folder.end());
  }
  return found;
}

}  // namespace wick::mount
