#include "mount/drafts/watched_process.h"

#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace wick::mount {
namespace {

// The first version of `struct pidfd_info`, which is newer than the headers that this is built with.
struct PidfdInfo {
  uint64_t mask = 0;
  std::array<uint32_t, 13> unused = {};
  int32_t exit_status = 0;
};
constexpr uint64_t kInfoExit = 1 << 3;
constexpr unsigned kGetInfo = _IOWR(0xff, 11, PidfdInfo);

constexpr Duration kLookPeriod = 1ms;

End end_by(int signal) { return signal != 0 && signal != SIGPIPE ? End::killed : End::clean; }

}  // namespace

End end_of(const Processes& processes, pid_t thread) {
  if (!processes.has_ended(thread)) return End::unknown;
  const Closer ending = processes.closer(thread);
  if (ending.process == 0 || ending.end_is_hidden) return End::unknown;
  return end_by(ending.death ? ending.death->signal : 0);
}

WatchedProcess::WatchedProcess(const Processes& processes, pid_t process)
    : processes_(processes),
      process_(process),
      handle_(static_cast<int>(syscall(SYS_pidfd_open, process, 0))) {}

End WatchedProcess::collected_end() const {
  PidfdInfo info = {.mask = kInfoExit};
  if (ioctl(handle_.get(), kGetInfo, &info) != 0 || (info.mask & kInfoExit) == 0) return End::unknown;
  return end_by(WIFSIGNALED(info.exit_status) ? WTERMSIG(info.exit_status) : 0);
}

// The pidfd is asked last, since the process may be collected during the look in /proc.
End WatchedProcess::end() const {
  const End shown = end_of(processes_, process_);
  const End collected = collected_end();
  return collected != End::unknown ? collected : shown;
}

End WatchedProcess::wait_for_end(Instant deadline) const {
  const auto exists = [&] {
    return syscall(SYS_pidfd_send_signal, handle_.get(), 0, nullptr, 0) == 0 || errno == EPERM;
  };
  LinuxLoop& loop = processes_.loop();
  while (exists() && loop.now() < deadline) loop.sleep_for(kLookPeriod);
  return collected_end();
}

}  // namespace wick::mount
