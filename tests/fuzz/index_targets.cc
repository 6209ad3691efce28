// A job's paths, followed through a shared index. Whatever it answers must be what a plain walk would.
#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>
#include <ranges>

#include "fuzz/targets.h"
#include "mount/prefetch/index_writer.h"
#include "preload/index_reader.h"

namespace wick::fuzz {
namespace {

using preload::Kind;

// The root and /d, /d/d and /d/d/d each hold the file `f` and a symlink `l` to themselves, and all but the
// last the directory `d`.
constexpr int kDeepest = 3;
constexpr size_t kMapped = 2 * preload::kHeapStart;

class Index {
 public:
  Index() : folder_(open(std::filesystem::temp_directory_path().c_str(), O_PATH | O_CLOEXEC)) {
    const std::string name = "wick-fuzz-" + std::to_string(getpid());
    writer_.emplace(mount::IndexFile::create(folder_.get(), name, kMapped).value(),
                    Capability{.rights = kAllRights});
    page = writer_->file().take_job_page();
    const Descriptor file(openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    bytes = static_cast<const char*>(mmap(nullptr, kMapped, PROT_READ, MAP_SHARED, file.get(), 0));
    unlinkat(folder_.get(), name.c_str(), 0);
    mount::IndexWriter::Directory* directory = writer_->root();
    for (int depth = 0; depth <= kDeepest; ++depth) {
      const Entry below{.name = "d",
                        .capability = {.object = depth + uint64_t{2}, .rights = kAllRights},
                        .kind = EntryKind::directory,
                        .mode = 0700};
      writer_->complete(*directory, 3, [&] {
        writer_->add(*directory, {.name = "f", .kind = EntryKind::file}, 0);
        writer_->add(*directory, {.name = "l", .kind = EntryKind::symlink, .content = "./"}, 0);
        if (depth < kDeepest) writer_->add(*directory, below, below.capability.object);
      });
      directory = writer_->enter(*directory, below);
    }
  }

  const char* bytes = nullptr;
  size_t page = 0;

 private:
  Descriptor folder_;
  std::optional<mount::IndexWriter> writer_;
};

// `unknown` where the answer is an error other than absence, or lies above the root.
Kind walk(std::string_view path) {
  int depth = 0;
  int links = 0;
  bool at_file = false;
  for (const auto piece : std::views::split(path, '/')) {
    const std::string_view name(piece.begin(), piece.end());
    if (at_file || name.size() > 255 || (name == ".." && --depth < 0)) return Kind::unknown;
    if (name == "l" && ++links > 16) return Kind::unknown;
    at_file = name == "f";
    if (name.empty() || name == "l" || name == "." || name == ".." || at_file) continue;
    if (name != "d" || ++depth > kDeepest) return Kind::absent;
  }
  return at_file ? Kind::file : Kind::directory;
}

}  // namespace

void check_index(std::string_view input) {
  static const Index index;
  preload::IndexReader reader(index.bytes, kMapped, index.page, nullptr);
  WICK_CHECK(reader.follow({preload::kRootInode}, input, preload::LastLink::follow) == walk(input));
}

}  // namespace wick::fuzz
