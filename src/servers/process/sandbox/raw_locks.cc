#include "servers/process/sandbox/raw_locks.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/seccomp.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cerrno>

namespace wick::process {
namespace {

bool is_folder_of_name_space(const std::string& path) {
  struct statx file{};
  struct statx top{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
         S_ISDIR(file.stx_mode) && statx(AT_FDCWD, "/wick", AT_STATX_DONT_SYNC, STATX_TYPE, &top) == 0 &&
         file.stx_dev_major == top.stx_dev_major && file.stx_dev_minor == top.stx_dev_minor;
}

}  // namespace

void judge_raw_lock(int listener) {
  seccomp_notif call{};
  // Either of these fails if a signal has ended the call meanwhile.
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const std::string file = fmt::format("/proc/{}/fd/{}", call.pid, static_cast<int>(call.data.args[0]));
  seccomp_notif_resp answer{.id = call.id};
  if ((call.data.args[1] & LOCK_UN) == 0 && is_folder_of_name_space(file)) {
    answer.error = -ENOLCK;
  } else {
    answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  }
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

}  // namespace wick::process
