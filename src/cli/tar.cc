// Names are bytes. The program keeps the "C" locale, in which libarchive reads them as they stand.
#include "cli/tar.h"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <clocale>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <ranges>
#include <utility>

#include "cli/local_file.h"
#include "cli/output.h"
#include "wick/time.h"

namespace wick::cli {
namespace {

using Type = TarEntry::Type;

constexpr char kSealedAttribute[] = "user.wick.sealed";
// Exports of 0.4.0 have it for a time in the last second of 1969.
constexpr char kTimeAttribute[] = "user.wick.nanoseconds";
constexpr char kLinkAttribute[] = "user.wick.link";
constexpr char kSharesAttribute[] = "user.wick.shares";
constexpr std::string_view kBetweenShares = "//";
constexpr int kBufferSize = 1 << 20;
constexpr int kTarBlock = 512;

std::string_view reason(const Archive& archive) {
  const char* text = archive_error_string(archive.get());
  return text != nullptr ? text : "it is damaged";
}

std::unexpected<Error> cannot_write(const Archive& archive) {
  return fail(Code::io, fmt::format("cannot write the tar stream: {}", reason(archive)));
}

std::unexpected<Error> cannot_read(std::string_view why) {
  return fail(Code::corrupt, fmt::format("the input is not a whole, uncompressed tar stream: {}", why));
}

Type type_of(archive_entry* entry) {
  if (archive_entry_hardlink(entry) != nullptr) return Type::hard_link;
  const auto type = archive_entry_filetype(entry);
  return type == AE_IFREG   ? Type::file
         : type == AE_IFDIR ? Type::directory
         : type == AE_IFLNK ? Type::symlink
                            : Type::special;
}

std::optional<std::string_view> attribute(archive_entry* entry, std::string_view wanted) {
  const char* name = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  for (archive_entry_xattr_reset(entry);
       archive_entry_xattr_next(entry, &name, &value, &size) == ARCHIVE_OK;) {
    if (name == wanted) return std::string_view(static_cast<const char*>(value), size);
  }
  return std::nullopt;
}

bool is_sealed(archive_entry* entry) { return attribute(entry, kSealedAttribute).has_value(); }

// Letters that it does not know give no rights.
std::optional<Rights> link_rights_of(archive_entry* entry) {
  return attribute(entry, kLinkAttribute).transform([](std::string_view letters) {
    return parse_rights(letters).value_or(0);
  });
}

std::vector<std::string> shares_of(archive_entry* entry) {
  std::vector<std::string> shares;
  for (const auto path : std::views::split(attribute(entry, kSharesAttribute).value_or(""), kBetweenShares))
    shares.emplace_back(path.begin(), path.end());
  return shares;
}

bool has_foreign_attributes(archive_entry* entry) {
  const auto own = std::ranges::count_if(
      std::array<const char*, 4>{kSealedAttribute, kTimeAttribute, kLinkAttribute, kSharesAttribute},
      [&](const char* name) { return attribute(entry, name).has_value(); });
  return archive_entry_xattr_count(entry) > own || archive_entry_acl_types(entry) != 0;
}

// An export gives every entry the ids 0 and no names.
bool has_other_owner(archive_entry* entry) {
  const char* name = archive_entry_uname(entry);
  const bool has_owner =
      archive_entry_uid(entry) != 0 || archive_entry_gid(entry) != 0 || (name != nullptr && *name != '\0');
  return has_owner && (archive_entry_uid(entry) != geteuid() || archive_entry_gid(entry) != getegid());
}

// libarchive takes the two sides of a decimal time's point as they stand, so before 1970 the fraction counts
// backwards. It cannot write or read the sign of -0.5, so Wick sees to that in the stream's own bytes.
bool is_in_last_second_of_1969(Duration time) { return time > -1s && time < 0s; }

void set_time(archive_entry* entry, Duration time) {
  if (is_in_last_second_of_1969(time)) time -= 1s;
  archive_entry_set_mtime(entry, time / 1s, std::abs((time % 1s).count()));
}

// Where the value of the last `mtime` begins, in an entry's headers. An extended header is a block of type
// `x`, and then records of the form "LENGTH KEY=VALUE\n".
size_t find_time(std::string_view headers) {
  constexpr size_t kSizeAt = 124, kSizeDigits = 12, kTypeAt = 156;
  constexpr std::string_view kKey = " mtime=";
  size_t found = std::string_view::npos;
  for (size_t at = 0, size = 0; at + kTarBlock < headers.size();) {
    const char type = headers[at + kTypeAt];
    const std::string_view digits = headers.substr(at + kSizeAt, kSizeDigits);
    if (std::from_chars(digits.begin(), digits.end(), size, 8).ec != std::errc() || size > headers.size())
      break;
    at += kTarBlock;
    for (std::string_view records = headers.substr(at, type == 'x' ? size : 0); !records.empty();) {
      size_t length = 0;
      const char* key = std::from_chars(records.begin(), records.end(), length).ptr;
      if (length == 0 || length > records.size()) break;
      if (std::string_view(key, records.end()).starts_with(kKey)) found = key + kKey.size() - headers.data();
      records.remove_prefix(length);
    }
    at += (size + kTarBlock - 1) / kTarBlock * kTarBlock;
  }
  return found;
}

Duration time_of(archive_entry* entry, const std::function<std::string()>& read_headers) {
  const Duration whole = since_epoch({archive_entry_mtime(entry), 0});
  const Duration fraction(archive_entry_mtime_nsec(entry));
  if (const auto text = attribute(entry, kTimeAttribute); text && whole == -1s) {
    int64_t exact = 0;
    if (std::from_chars(text->begin(), text->end(), exact).ec == std::errc()) return Duration(exact);
  }
  if (whole == 0s && fraction != 0s) {
    const std::string headers = read_headers();
    if (const size_t at = find_time(headers); at < headers.size() && headers[at] == '-') return -fraction;
  }
  return whole < 0s ? whole - fraction : whole + fraction;
}

template <typename Work>
auto in_utf8(Work work) {
  static const locale_t kUtf8 = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t before = uselocale(kUtf8);
  const auto result = work();
  uselocale(before);
  return result;
}

// libarchive marks an entry as `hdrcharset=BINARY` if a name in it is no text of the locale, and warns. GNU
// tar then warns too, so all that is UTF-8 goes unmarked.
bool write_header(archive* writer, archive_entry* header, const TarEntry& entry) {
  // It would join two such surrogates into one character, unless something else needs the mark.
  const auto is_surrogate = [](char first, char second) {
    return first == '\xed' && (second & 0xe0) == 0xa0;
  };
  if (const std::string names = entry.path + entry.link;
      std::ranges::adjacent_find(names, is_surrogate) != names.end())
    archive_entry_copy_gname(header, "\xff");
  const int status = in_utf8([&] { return archive_write_header(writer, header); });
  return status == ARCHIVE_OK || status == ARCHIVE_WARN;
}

std::string text_or_empty(const char* text) { return text != nullptr ? text : ""; }

}  // namespace

la_ssize_t TarWriter::Output::take(archive* /*writer*/, void* self, const void* bytes, size_t size) {
  static_cast<Output*>(self)->unwritten.append(static_cast<const char*>(bytes), size);
  return static_cast<la_ssize_t>(size);
}

Result<void> TarWriter::Output::write_out(size_t at_least) {
  if (unwritten.size() < at_least) return {};
  if (!write_all(descriptor, unwritten))
    return fail(Code::io, fmt::format("cannot write the tar stream: {}", std::strerror(errno)));
  unwritten.clear();
  return {};
}

Result<TarWriter> TarWriter::open(int descriptor) {
  Archive archive(archive_write_new(), [](struct archive* unfinished) {
    archive_write_fail(unfinished);
    return archive_write_free(unfinished);
  });
  archive_write_set_format_pax(archive.get());
  archive_write_set_options(archive.get(), "xattrheader=SCHILY");
  archive_write_set_bytes_per_block(archive.get(), 0);
  auto output = std::make_unique<Output>(descriptor);
  if (archive_write_open(archive.get(), output.get(), nullptr, Output::take, nullptr) != ARCHIVE_OK)
    return cannot_write(archive);
  return TarWriter(std::move(output), std::move(archive));
}

Result<void> TarWriter::begin(const TarEntry& entry) {
  const std::unique_ptr<archive_entry, void (*)(archive_entry*)> header(archive_entry_new(),
                                                                        archive_entry_free);
  const bool is_file = entry.type == Type::file;
  archive_entry_copy_pathname(header.get(), entry.path.c_str());
  archive_entry_set_filetype(header.get(), entry.type == Type::symlink     ? AE_IFLNK
                                           : entry.type == Type::directory ? AE_IFDIR
                                                                           : AE_IFREG);
  archive_entry_set_size(header.get(), is_file ? entry.size : 0);
  archive_entry_set_perm(header.get(), entry.mode);
  set_time(header.get(), Duration(entry.modified));
  if (entry.type == Type::symlink) archive_entry_copy_symlink(header.get(), entry.link.c_str());
  if (entry.type == Type::hard_link) archive_entry_copy_hardlink(header.get(), entry.link.c_str());
  if (entry.sealed) archive_entry_xattr_add_entry(header.get(), kSealedAttribute, "1", 1);
  if (entry.link_rights) {
    const std::string letters = rights_text(*entry.link_rights);
    archive_entry_xattr_add_entry(header.get(), kLinkAttribute, letters.data(), letters.size());
  }
  if (!entry.shares.empty()) {
    const std::string paths = fmt::format("{}", fmt::join(entry.shares, kBetweenShares));
    archive_entry_xattr_add_entry(header.get(), kSharesAttribute, paths.data(), paths.size());
  }
  // libarchive shortens a sparse entry's long path unless that is text, so such a file's holes are written
  // out.
  if (entry.data && in_utf8([&] { return std::mbstowcs(nullptr, entry.path.c_str(), 0); }) != SIZE_MAX) {
    const auto add = [&](uint64_t offset, uint64_t size) {
      archive_entry_sparse_add_entry(header.get(), static_cast<int64_t>(offset), static_cast<int64_t>(size));
    };
    for (const auto& [offset, size] : *entry.data) add(offset, size);
    if (entry.data->empty()) add(entry.size, 0);
  }
  if (archive_write_finish_entry(archive_.get()) != ARCHIVE_OK) return cannot_write(archive_);
  std::string& unwritten = output_->unwritten;
  const size_t start = unwritten.size();
  if (!write_header(archive_.get(), header.get(), entry)) return cannot_write(archive_);
  if (is_in_last_second_of_1969(Duration(entry.modified))) {
    const size_t at = find_time(std::string_view(unwritten).substr(start));
    WICK_CHECK(at != std::string_view::npos);
    unwritten.replace(start + at, 2, "-0");
  }
  return output_->write_out(kBufferSize);
}

Result<void> TarWriter::write(std::string_view bytes) {
  if (archive_write_data(archive_.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return cannot_write(archive_);
  return output_->write_out(kBufferSize);
}

// libarchive must be given a hole's bytes, but does not look at them.
Result<void> TarWriter::skip(uint64_t size) {
  static const std::string zeros(kBufferSize, '\0');
  for (; size > 0; size -= std::min<uint64_t>(size, zeros.size()))
    WICK_TRY(write(std::string_view(zeros).substr(0, size)));
  return {};
}

Result<void> TarWriter::finish() {
  if (archive_write_close(archive_.get()) != ARCHIVE_OK) return cannot_write(archive_);
  return output_->write_out(0);
}

std::string_view TarReader::Input::headers_in_buffer() const {
  if (!headers_from) return {};
  return std::string_view(buffer.data(), size - buffer_from)
      .substr(std::max<int64_t>(*headers_from - buffer_from, 0));
}

la_ssize_t TarReader::Input::read(archive* reader, void* self, const void** bytes) {
  Input& input = *static_cast<Input*>(self);
  input.earlier_headers += input.headers_in_buffer();
  const ssize_t got = read_some(input.descriptor, input.buffer);
  if (got < 0) {
    archive_set_error(reader, errno, "%s", std::strerror(errno));
    return ARCHIVE_FATAL;
  }
  const size_t last = std::string_view(input.buffer.data(), got).find_last_not_of('\0');
  if (last != std::string_view::npos) input.zeros_from = input.size + static_cast<int64_t>(last) + 1;
  input.buffer_from = std::exchange(input.size, input.size + got);
  *bytes = input.buffer.data();
  return got;
}

Result<TarReader> TarReader::open(int descriptor) {
  auto input = std::make_unique<Input>(descriptor, std::vector<char>(kBufferSize));
  Archive archive(archive_read_new(), archive_read_free);
  archive_read_support_format_tar(archive.get());
  if (archive_read_open(archive.get(), input.get(), nullptr, Input::read, nullptr) != ARCHIVE_OK)
    return cannot_read(reason(archive));
  return TarReader(std::move(input), std::move(archive));
}

Result<std::optional<TarEntry>> TarReader::next() {
  archive_entry* header = nullptr;
  if (!input_->headers_from) {
    if (archive_read_data_skip(archive_.get()) != ARCHIVE_OK) return cannot_read(reason(archive_));
    input_->headers_from = archive_filter_bytes(archive_.get(), 0);
  }
  const int status = archive_read_next_header(archive_.get(), &header);
  const std::string_view in_buffer = input_->headers_in_buffer();
  const std::string earlier = std::exchange(input_->earlier_headers, {});
  const size_t length = archive_filter_bytes(archive_.get(), 0) - *input_->headers_from;
  const auto read_headers = [&] {
    return (earlier + std::string(in_buffer.substr(0, length))).substr(0, length);
  };
  input_->headers_from.reset();
  if (status == ARCHIVE_EOF) {
    // libarchive also says this of a stream that was cut between two entries, or after an extended header.
    const int64_t end = archive_filter_bytes(archive_.get(), 0);
    if (end - archive_read_header_position(archive_.get()) < kTarBlock ||
        (end == input_->size && end - input_->zeros_from < kTarBlock))
      return cannot_read("it has no end mark");
    // A header that has become zeros looks like the end mark, but is followed by more.
    for (const void* bytes = nullptr; input_->zeros_from <= end;) {
      const la_ssize_t got = Input::read(archive_.get(), input_.get(), &bytes);
      if (got < 0) return cannot_read(reason(archive_));
      if (got == 0) return std::nullopt;
    }
    return cannot_read("more follows its end mark, so it is damaged or is several streams");
  }
  const bool kept_as_bytes = status == ARCHIVE_WARN && reason(archive_).contains("can't be converted");
  if (status != ARCHIVE_OK && !kept_as_bytes) return cannot_read(reason(archive_));

  const Type type = type_of(header);
  return TarEntry{
      text_or_empty(archive_entry_pathname(header)),
      type,
      static_cast<uint64_t>(archive_entry_size(header)),
      archive_entry_perm(header),
      time_of(header, read_headers).count(),
      text_or_empty(type == Type::hard_link ? archive_entry_hardlink(header) : archive_entry_symlink(header)),
      is_sealed(header),
      link_rights_of(header),
      shares_of(header),
      std::nullopt,
      has_other_owner(header),
      has_foreign_attributes(header)};
}

Result<std::optional<TarReader::Block>> TarReader::read() {
  const void* bytes = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  const int status = archive_read_data_block(archive_.get(), &bytes, &size, &offset);
  if (status == ARCHIVE_EOF) return std::nullopt;
  if (status != ARCHIVE_OK) return cannot_read(reason(archive_));
  return Block{static_cast<uint64_t>(offset), {static_cast<const char*>(bytes), size}};
}

}  // namespace wick::cli
