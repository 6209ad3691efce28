#include "servers/process/sandbox/temporary_folders.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>

namespace wick::process {

// The three are parts of one file system, so that one measurement gives the memory that they take.
Result<void> mount_temporary_folders(Identity job) {
  WICK_TRY(mount_memory("/tmp", "mode=755"));
  for (const std::string folder : {"/dev/shm", "/var/tmp", "/tmp"}) {
    const std::string part = "/tmp/parts" + folder;
    WICK_TRY(make_unsynced_folders(part));
    WICK_TRY(must(chmod(part.c_str(), 01777), "open a temporary folder to the job"));
    WICK_TRY(bind(part, folder));
  }
  // It may be the job's home, which some programs refuse if it is another's.
  return must(chown("/tmp", job.uid, job.gid), "give the job its /tmp");
}

std::string find_temporary_file() {
  namespace fs = std::filesystem;
  constexpr int kMostLookedAt = 1000;
  if (struct statvfs space{}; statvfs("/tmp", &space) != 0 || space.f_bfree == space.f_blocks) return {};
  int count = 0;
  for (const char* folder : {"/tmp", "/var/tmp"}) {
    std::error_code error;
    for (fs::recursive_directory_iterator at(folder, error), end; at != end; at.increment(error)) {
      if (++count > kMostLookedAt) return {};
      // The name space may be mounted in here, and is asked nothing.
      struct statx status{};
      statx(AT_FDCWD, at->path().c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE,
            &status);
      if (at->path().filename().native().starts_with('.') ||
          (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
        at.disable_recursion_pending();
      } else if (S_ISREG(status.stx_mode) && status.stx_size > 0) {
        return at->path();
      }
    }
  }
  return {};
}

}  // namespace wick::process
