// A job's paths, followed through a shared index. Whatever it answers must be what a plain walk would.
#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>
#include <ranges>

#include "fuzz/targets.h"
#include "mount/index_writer.h"
#include "preload/index_reader.h"

namespace wick::fuzz {
namespace {

using preload::Kind;

// The root and /d, /d/d and /d/d/d each hold the file `f`, and all but the last the directory `d`.
constexpr int kDeepest = 3;

class Index {
 public:
  Index() : folder_(open(std::filesystem::temp_directory_path().c_str(), O_PATH | O_CLOEXEC)) {
    const std::string name = "wick-fuzz-" + std::to_string(getpid());
    writer_ = mount::IndexWriter::create(folder_.get(), name, {.rights = kAllRights}).value();
    const Descriptor file(openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    bytes =
        static_cast<const char*>(mmap(nullptr, preload::kIndexSize, PROT_READ, MAP_SHARED, file.get(), 0));
    unlinkat(folder_.get(), name.c_str(), 0);
    mount::IndexWriter::Directory* directory = writer_->root();
    root = directory->offset;
    for (int depth = 0; depth <= kDeepest; ++depth) {
      Entry entry{.capability = {.object = depth + uint64_t{1}, .rights = kAllRights},
                  .kind = EntryKind::file,
                  .mode = 0700};
      writer_->add(*directory, "f", &entry);
      entry.kind = EntryKind::directory;
      mount::IndexWriter::Name* below = depth < kDeepest ? writer_->add(*directory, "d", &entry) : nullptr;
      writer_->complete(*directory);
      if (below != nullptr) directory = writer_->enter(*directory, *below);
    }
  }

  const char* bytes = nullptr;
  preload::Offset root = 0;

 private:
  Descriptor folder_;
  std::unique_ptr<mount::IndexWriter> writer_;
};

// `unknown` where the answer is an error other than absence, or lies above the root.
Kind walk(std::string_view path) {
  int depth = 0;
  bool at_file = false;
  for (const auto piece : std::views::split(path, '/')) {
    const std::string_view name(piece.begin(), piece.end());
    if (at_file || name.size() > 255 || (name == ".." && --depth < 0)) return Kind::unknown;
    at_file = name == "f";
    if (name.empty() || name == "." || name == ".." || at_file) continue;
    if (name != "d" || ++depth > kDeepest) return Kind::absent;
  }
  return at_file ? Kind::file : Kind::directory;
}

}  // namespace

void check_index(std::string_view input) {
  static const Index index;
  WICK_CHECK(preload::IndexReader(index.bytes).follow(index.root, input).kind == walk(input));
}

}  // namespace wick::fuzz
