#include "mount/mapper.h"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <ranges>

#include "mount/proc_folder.h"
#include "mount/processes.h"

namespace wick::mount {
namespace {

// Newer than Debian 12's headers: Linux 6.15 keeps a reaped process's status for those who hold a pidfd.
struct ProcessInfo {
  static constexpr uint64_t kExit = 1 << 3;
  uint64_t mask = kExit;
  std::array<uint32_t, 13> unused = {};
  int32_t exit_status = 0;
};
constexpr unsigned long kProcessInfo = _IOWR(0xff, 11, ProcessInfo);

// Its pid namespace and its number there, which are the same through any /proc.
std::pair<ino_t, pid_t> identity(const ProcFolder& proc, pid_t process) {
  struct stat space = {};
  if (fstat(Descriptor(proc.open(process, "ns/pid")).get(), &space) != 0) return {};
  const std::string status = proc.read(process, "status");
  const size_t line_end = status.find('\n', status.find("\nNSpid:") + 1);
  pid_t inner = 0;
  std::istringstream(status.substr(status.rfind('\t', line_end) + 1)) >> inner;
  return {space.st_ino, inner};
}

// A job's processes have other numbers here. 0 if it is not found.
pid_t own_number(const ProcFolder& proc, pid_t process) {
  const auto wanted = identity(proc, process);
  const ProcFolder& own = ProcFolder::own();
  if (wanted.second == 0) return 0;
  if (identity(own, process) == wanted) return process;
  const std::vector<pid_t> all = own.numbers(".");
  for (const pid_t other : all | std::views::reverse) {
    if (identity(own, other) == wanted) return other;
  }
  return 0;
}

}  // namespace

Mapper::Mapper(const ProcFolder& proc, pid_t process)
    : process_(own_number(proc, process)), lineage_(Lineage::trace(process_)) {
  if (!lineage_) untraced_ = Descriptor(static_cast<int>(syscall(SYS_pidfd_open, process_, 0)));
}

Mapper::Fate Mapper::fate() const {
  if (lineage_) return lineage_->killed() ? Fate::killed : Fate::well;
  // In this order, since it can be reaped meanwhile.
  if (death_of(ProcFolder::own(), process_)) return Fate::killed;
  if (syscall(SYS_pidfd_send_signal, untraced_.get(), 0, nullptr, 0) == 0 || errno == EPERM)
    return Fate::well;
  ProcessInfo info;
  if (ioctl(untraced_.get(), kProcessInfo, &info) != 0 || (info.mask & ProcessInfo::kExit) == 0)
    return Fate::lost;
  return WIFSIGNALED(info.exit_status) ? Fate::killed : Fate::well;
}

}  // namespace wick::mount
