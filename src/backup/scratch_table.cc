#include "backup/scratch_table.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "platform/linux/nameless_file.h"

namespace wick::backup {
namespace {

constexpr size_t kMostInMemory = 64 << 20;

}  // namespace

Result<std::shared_ptr<void>> map_scratch(size_t bytes) {
  Descriptor file;
  if (bytes > kMostInMemory) {
    file = WICK_TRY(make_nameless_file("the backup's index"));
    // A full disk would otherwise show only as a signal, in the middle of a write to memory.
    if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(bytes)))
      return system_error("the folder for temporary files, $TMPDIR, cannot hold the backup's index", error);
  }
  void* const start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                             file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, file.get(), 0);
  if (start == MAP_FAILED) return system_error("cannot map the backup's index");
  return std::shared_ptr<void>(start, [bytes](void* mapped) { ::munmap(mapped, bytes); });
}

}  // namespace wick::backup
