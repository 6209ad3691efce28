#include "servers/process/sandbox/stragglers.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <sstream>
#include <utility>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// Once the reader of the job's output has held them up for this long, their time stops running.
constexpr std::chrono::seconds kCountedStall(1);
constexpr std::chrono::seconds kPatienceWithIdleFilter(30);
constexpr std::chrono::minutes kPatienceWithBusyFilter(10);
constexpr std::chrono::seconds kTimeToExit(3);
constexpr std::chrono::milliseconds kShortestPause(2);
constexpr std::chrono::milliseconds kLongestPause(50);
// More than this between two looks means that the job was paused.
constexpr std::chrono::seconds kLongestStep(1);

// The calls in which a thread waits for a time, or for another process.
constexpr std::array kWaits = {
    SYS_nanosleep,   SYS_clock_nanosleep, SYS_pause,  SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
    SYS_wait4,       SYS_waitid,          SYS_futex,  SYS_futex_waitv,   SYS_restart_syscall,
    SYS_poll,        SYS_ppoll,           SYS_select, SYS_pselect6,      SYS_epoll_wait,
    SYS_epoll_pwait, SYS_epoll_pwait2,    SYS_accept, SYS_accept4,       SYS_recvfrom,
    SYS_recvmsg,     SYS_recvmmsg,        SYS_msgrcv, SYS_semop,         SYS_semtimedop,
    SYS_flock,       SYS_mq_timedreceive};
constexpr std::array kCrashes = {SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL};
constexpr std::array kRequestsToEnd = {SIGTERM, SIGINT, SIGHUP};
constexpr std::array kTransfers = {SYS_read, SYS_readv, SYS_write, SYS_writev, SYS_splice};

bool is_resting(const fs::path& thread, const std::string& status) {
  if (status.contains("\nState:\tZ") || status.contains("\nState:\tT")) return true;
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  uint64_t descriptor = 0;
  // A process that has made itself undumpable shows no call.
  if (call.view().empty()) return status.contains("\nState:\tS");
  if (!(call >> number >> std::hex >> descriptor)) return false;
  if (std::ranges::count(kWaits, number) > 0) return true;
  // A named pipe looks like a file, except for where in Linux its user sleeps.
  const std::string place = read_file(AT_FDCWD, thread / "wchan");
  if (place.contains("pipe_") || place.contains("fifo_") || place.contains("wait_for_partner")) return true;
  if (std::ranges::count(kTransfers, number) == 0) return false;
  // This avoids `stat`, which on a file of the name space may wait for the servers.
  std::error_code error;
  const std::string file = fs::read_symlink(thread / "fd" / std::to_string(descriptor), error);
  return !error && (!file.starts_with('/') || file.starts_with("/dev/"));
}

bool has_unread(int pipe) {
  int bytes = 0;
  return ioctl(pipe, FIONREAD, &bytes) == 0 && bytes > 0;
}

}  // namespace

std::set<pid_t> Stragglers::look() {
  std::set<pid_t> working;
  uint64_t switches = 0;
  any_numbered_in("/proc", [&](const fs::path& process) {
    const auto works = [&](const fs::path& thread) {
      const std::string status = read_file(AT_FDCWD, thread / "status");
      switches += number_after(status, "\nPid:") + number_after(status, "\nvoluntary_ctxt_switches:");
      return !is_resting(thread, status);
    };
    if (process.filename() != "1" && any_numbered_in(process / "task", works))
      working.insert(std::atoi(process.filename().c_str()));
    return false;
  });
  // One thread may have woken another during the look, so it takes two between which none has run.
  still_ = working.empty() && switches_at_rest_ == switches;
  switches_at_rest_ = working.empty() ? std::optional(switches) : std::nullopt;
  return working;
}

bool Stragglers::may_be_killed() {
  // This comes first, since taking bytes from the pipe wakes its writer, which the look then shows.
  const bool held_up = std::ranges::any_of(outputs_, has_unread);
  const std::set<pid_t> working = look();
  const Clock::time_point before = std::exchange(last_look_, Clock::now());
  const Clock::duration step = std::min<Clock::duration>(last_look_ - before, kLongestStep);
  if (!still_) last_stirred_ = last_look_;
  const bool at_rest = still_ && !held_up;
  if (!at_rest && last_look_ < last_stirred_ + kCountedStall) worked_ += step;
  const bool others_are_due = at_rest || worked_ > kPatience;
  if (!others_are_due && !awaits_filter_) return false;

  const Filters& filters = filters_ = find_filters(streams_);
  const auto works = [&](pid_t pid) { return working.contains(pid); };
  // A filter that is exiting has closed its files, and so looks like any other process that is working.
  if (std::exchange(awaits_filter_, !filters.members.empty()) && !awaits_filter_ && !at_rest) {
    worked_ = std::min<Clock::duration>(worked_, kPatience - kTimeToExit);
    return false;
  }
  if (others_are_due && (!awaits_filter_ || filters.awaits_others))
    cut_off_ |= std::ranges::any_of(filters.others, works);
  if (!awaits_filter_) return others_are_due;
  if (others_are_due && filters.awaits_others) {
    // The others may have had more to give it, so the file that it would finish might be only a part.
    if (filters.has_draft) {
      stuck_filter_ = filters.name;
      return true;
    }
    // They are stopped first, so that none takes another's death for the end of its work.
    for (const int signal : {SIGSTOP, SIGKILL}) {
      for (const pid_t pid : filters.others) kill(pid, signal);
    }
  }
  if (std::exchange(unread_, filters.unread) != filters.unread) idled_ = lasted_ = {};
  if (!held_up) lasted_ += step;
  if (!held_up && std::ranges::none_of(filters.members, works)) idled_ += step;
  if (idled_ <= kPatienceWithIdleFilter && lasted_ <= kPatienceWithBusyFilter) return false;
  stuck_filter_ = filters.name;
  return true;
}

void Stragglers::before_signal(int signal) {
  filters_ = find_filters(streams_);
  signalled_ = true;
  // A filter may obey such a request by stopping early, with status 0.
  if (!filters_.members.empty() && std::ranges::count(kRequestsToEnd, signal) > 0)
    stuck_filter_ = filters_.name;
}

void Stragglers::note_exit(pid_t pid, int status) {
  // Until the others have come to rest, it may be dying because the command's last step was to kill it.
  const int death = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const bool has_crashed = std::ranges::count(kCrashes, death) > 0 || (awaits_filter_ && death == SIGKILL);
  if ((has_crashed || (signalled_ && status != 0)) && std::ranges::count(filters_.members, pid) > 0)
    stuck_filter_ = filters_.name;
}

std::chrono::milliseconds Stragglers::pause() const {
  return std::clamp(duration_cast<std::chrono::milliseconds>(last_look_ - began_) / 8, kShortestPause,
                    kLongestPause);
}

}  // namespace wick::process
