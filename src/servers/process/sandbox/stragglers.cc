#include "servers/process/sandbox/stragglers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kPatience(10);

// The calls in which a thread waits for a time, or for another process.
constexpr std::array kWaits = {
    SYS_nanosleep,   SYS_clock_nanosleep, SYS_pause,  SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
    SYS_wait4,       SYS_waitid,          SYS_futex,  SYS_futex_waitv,   SYS_restart_syscall,
    SYS_poll,        SYS_ppoll,           SYS_select, SYS_pselect6,      SYS_epoll_wait,
    SYS_epoll_pwait, SYS_epoll_pwait2,    SYS_accept, SYS_accept4,       SYS_recvfrom,
    SYS_recvmsg,     SYS_recvmmsg,        SYS_msgrcv, SYS_semop,         SYS_semtimedop,
    SYS_flock,       SYS_mq_timedreceive};
constexpr std::array kWrites = {SYS_write, SYS_writev};
constexpr std::array kReads = {SYS_read, SYS_readv, SYS_splice};

// A thread is `held` while the reader of the job's output is behind.
enum class Activity : uint8_t { resting, held, working };

Activity activity_of(const fs::path& thread, const std::string& status, std::array<uint64_t, 2> outputs) {
  if (status.contains("\nState:\tZ") || status.contains("\nState:\tT")) return Activity::resting;
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  uint64_t descriptor = 0;
  // A process that has made itself undumpable shows no call.
  if (call.view().empty() && status.contains("\nState:\tS")) return Activity::resting;
  if (!(call >> number >> std::hex >> descriptor)) return Activity::working;
  if (std::ranges::count(kWaits, number) > 0) return Activity::resting;
  const bool writes = std::ranges::count(kWrites, number) > 0;
  if (!writes && std::ranges::count(kReads, number) == 0) return Activity::working;
  // This avoids `stat`, which on a file of the name space may wait for the servers.
  std::error_code error;
  const std::string file = fs::read_symlink(thread / "fd" / std::to_string(descriptor), error);
  const auto is_it = [&](uint64_t pipe) { return file == fmt::format("pipe:[{}]", pipe); };
  if (writes && std::ranges::any_of(outputs, is_it)) return Activity::held;
  const bool is_stored = error || (file.starts_with('/') && !file.starts_with("/dev/"));
  return is_stored ? Activity::working : Activity::resting;
}

}  // namespace

bool Stragglers::may_be_killed() {
  Activity busiest = Activity::resting;
  uint64_t switches = 0;
  any_numbered_in("/proc", [&](const fs::path& process) {
    return process.filename() != "1" && any_numbered_in(process / "task", [&](const fs::path& thread) {
             const std::string status = read_file(AT_FDCWD, thread / "status");
             switches += number_after(status, "\nPid:") + number_after(status, "\nvoluntary_ctxt_switches:");
             busiest = std::max(busiest, activity_of(thread, status, outputs_));
             return busiest == Activity::working;
           });
  });
  const Clock::time_point before = std::exchange(last_look_, Clock::now());
  if (busiest != Activity::resting) {
    switches_at_rest_.reset();
    if (busiest == Activity::working) worked_ += last_look_ - before;
    return worked_ > kPatience;
  }
  // One thread may have woken another during the look, so it takes two between which none has run.
  if (std::exchange(switches_at_rest_, switches) == switches) return true;
  worked_ += last_look_ - before;
  return worked_ > kPatience;
}

}  // namespace wick::process
