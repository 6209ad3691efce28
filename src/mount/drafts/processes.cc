#include "mount/drafts/processes.h"

#include <algorithm>
#include <csignal>
#include <iterator>
#include <ranges>
#include <sstream>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"

namespace wick::mount {
namespace {

// How long another process's descriptor is waited for. Only one that is in `execve` takes any time.
constexpr Duration kPatienceWithProc = 1s;

// A thread's id is assumed to keep its meaning for this long, since Linux uses all other ids before it reuses
// one.
constexpr Duration kThreadStaysFor = 50ms;

constexpr int kMostAncestors = 64;
constexpr size_t kMostDescendants = 64;

// The numbers in a `stat` file, by their place in proc(5).
class StatColumns {
 public:
  explicit StatColumns(const std::string& stat) {
    std::istringstream text(stat.substr(stat.rfind(')') + 1));
    columns_.assign(std::istream_iterator<std::string>(text), {});
  }

  // This is also 0 if Linux hides the process's exit code from the mount.
  int death_signal() const { return static_cast<int>(at(52) & 0x7f); }
  // PF_SIGNALED, which a plain `exit` also sets on all the other threads.
  bool was_signalled() const { return (at(9) & 0x400) != 0; }
  bool has_failed() const { return at(52) != 0; }
  bool is_fork() const { return (at(9) & 0x40) != 0; }  // PF_FORKNOEXEC
  Duration run_time() const { return Duration(1s) / sysconf(_SC_CLK_TCK) * (at(14) + at(15)); }
  uint64_t page_faults() const { return at(10); }

 private:
  uint64_t at(size_t place) const {
    return place - 3 < columns_.size() ? std::strtoul(columns_[place - 3].c_str(), nullptr, 10) : 0;
  }

  std::vector<std::string> columns_;
};

// The signal that is ending an exiting thread, or 0. Linux hides the exit code of a program that may be run
// but not read, or that is another user's. What anybody may read still tells, except between the crash of a
// program with threads and an `exit` from one of them. Then this gives nothing.
std::optional<int> death_signal(const ProcFolder& proc, pid_t thread, std::string_view status) {
  const StatColumns own(proc.read(thread, fmt::format("task/{}/stat", thread)));
  // The last thread to let go of the files may have been ending by itself when the signal came.
  const StatColumns whole(proc.read(thread, "stat"));
  if (const int signal = std::max(own.death_signal(), whole.death_signal())) return signal;
  if (proc.may_inspect(thread)) return 0;
  if (!own.was_signalled())
    return std::cmp_equal(field(status, "Tgid"), thread) ? std::optional(0) : std::nullopt;
  // A signal that kills without a core dump is never taken off the queue.
  const uint64_t pending = (field(status, "SigPnd", 16) | field(status, "ShdPnd", 16)) &
                           ~(field(status, "SigBlk", 16) | field(status, "SigCgt", 16));
  for (const int signal : {SIGKILL, SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if ((pending >> (signal - 1) & 1) != 0) return signal;
  }
  const bool had_no_threads = whole.page_faults() == own.page_faults();
  return had_no_threads ? std::optional(SIGABRT) : std::nullopt;
}

bool writes_through(const ProcFolder& proc, pid_t thread, int descriptor, uint64_t inode_number) {
  const std::string info = proc.read(thread, fmt::format("fdinfo/{}", descriptor));
  return field(info, "ino") == inode_number && (field(info, "flags", 8) & O_ACCMODE) != O_RDONLY;
}

}  // namespace

Processes::Processes(LinuxLoop& loop, int proc_descriptor, bool for_job)
    : loop_(loop), folder_(std::make_shared<ProcFolder>(proc_descriptor)), for_job_(for_job) {}

pid_t Processes::process_of(pid_t thread) const {
  if (last_.thread != thread || loop_.now() >= last_.until) {
    const auto process = static_cast<pid_t>(field(folder_->read(thread, "status"), "Tgid"));
    last_ = {thread, process != 0 ? process : thread, loop_.now() + kThreadStaysFor};
  }
  return last_.process;
}

pid_t Processes::parent_of(pid_t process) const {
  return static_cast<pid_t>(field(folder_->read(process, "status"), "PPid"));
}

bool Processes::is_or_descends_from(pid_t process, const std::function<bool(pid_t)>& is_wanted) const {
  for (int depth = 0; depth < kMostAncestors; ++depth, process = parent_of(process)) {
    if ((process != 0 || depth == 0) && is_wanted(process)) return true;
    if (process == 0) break;
  }
  return false;
}

std::set<pid_t> Processes::with_descendants(std::vector<pid_t> processes) const {
  const auto found = std::make_shared<std::set<pid_t>>();
  // The youngest children come first.
  const auto search = [found, processes, proc = folder_] {
    for (std::vector<pid_t> left = processes; !left.empty() && found->size() < kMostDescendants;) {
      const pid_t process = left.back();
      left.pop_back();
      if (!found->insert(process).second) continue;
      for (const pid_t thread : proc->numbers(fmt::format("{}/task", process)))
        std::ranges::copy(proc->children(process, thread), std::back_inserter(left));
    }
  };
  if (run_detached(loop_, loop_.now() + kPatienceWithProc, search)) return std::move(*found);
  return {processes.begin(), processes.end()};
}

Closer Processes::closer(pid_t thread) const {
  const std::string status = folder_->read(thread, "status");
  Closer closer = {.process = static_cast<pid_t>(field(status, "Tgid")),
                   .has_descriptors = !is_exiting(status) && !is_in_execve(status)};
  if (status.empty() || !is_exiting(status)) return closer;
  const std::optional<int> signal = death_signal(*folder_, thread, status);
  closer.end_is_hidden = !signal;
  if (signal.value_or(0) != 0) closer.death = {*signal, static_cast<pid_t>(field(status, "PPid"))};
  return closer;
}

bool Processes::is_in_exit(pid_t process) const {
  const std::string status = folder_->read(process, "status");
  const bool is_over = status.contains("\nState:\tZ") && field(status, "Threads") <= 1;
  return !status.empty() && is_exiting(status) && !is_over;
}

bool Processes::has_ended(pid_t process) const { return is_exiting(folder_->read(process, "status")); }

bool Processes::is_fork(pid_t process) const { return StatColumns(folder_->read(process, "stat")).is_fork(); }

bool Processes::has_failed(pid_t thread) const {
  return StatColumns(folder_->read(thread, "stat")).has_failed();
}

bool Processes::is_named(pid_t thread, std::string_view program) const {
  return folder_->read(thread, "status").starts_with(fmt::format("Name:\t{}\n", program));
}

bool Processes::copies_regardless(pid_t thread) const {
  return (is_named(thread, "cp") || is_named(thread, "install") || is_named(thread, "mv")) &&
         spares_no_target(thread);
}

bool Processes::spares_no_target(pid_t thread) const {
  // These are the options for backups, questions, no clobbering and updates, and some others that do no harm.
  const auto may_spare_target = [](const auto& part) {
    const std::string_view word(part);
    const std::string_view letters = word.starts_with("--") ? word.substr(2, 1) : word;
    return word.starts_with('-') && letters.find_first_of("binu") != std::string_view::npos;
  };
  const std::string words = folder_->read(thread, "cmdline");
  return !words.empty() && std::ranges::none_of(std::views::split(words, '\0'), may_spare_target);
}

bool Processes::writes_to(pid_t thread, int descriptor, uint64_t inode_number) const {
  return writes_through(*folder_, thread, descriptor, inode_number);
}

bool Processes::has_as_standard_error(pid_t process, uint64_t inode_number) const {
  const auto found = std::make_shared<bool>();
  const auto look = [=, proc = folder_] {
    *found = writes_through(*proc, process, STDERR_FILENO, inode_number);
  };
  return run_detached(loop_, loop_.now() + kPatienceWithProc, look) && *found;
}

bool Processes::any_writes_to(std::set<pid_t> processes, uint64_t inode_number) const {
  const auto found = std::make_shared<bool>();
  const auto look = [=, processes = std::move(processes), proc = folder_] {
    for (const pid_t process : processes) {
      for (const int descriptor : proc->numbers(fmt::format("{}/fdinfo", process)))
        *found = *found || writes_through(*proc, process, descriptor, inode_number);
    }
  };
  return !run_detached(loop_, loop_.now() + kPatienceWithProc, look) || *found;
}

// This runs on a separate thread, because one of the process's threads may hold the lock on its mappings
// while it waits for the mount.
bool Processes::has_mapped(pid_t process, uint64_t inode_number) const {
  const auto found = std::make_shared<bool>();
  const auto look = [=, proc = folder_] {
    *found = proc->read(process, "maps").contains(fmt::format(" {} ", inode_number));
  };
  return run_detached(loop_, loop_.now() + kPatienceWithProc, look) && *found;
}

bool Processes::told_to_end(pid_t thread) const {
  // Linux turns every signal that will kill into a pending SIGKILL.
  constexpr uint64_t kEnding = 1 << (SIGKILL - 1) | 1 << (SIGINT - 1) | 1 << (SIGTERM - 1);
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return true;
  const uint64_t pending = field(status, "SigPnd", 16) | field(status, "ShdPnd", 16);
  return !is_exiting(status) && (pending & ~field(status, "SigBlk", 16) & kEnding) != 0;
}

ThreadState Processes::state_of(pid_t thread) const {
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return errno == ENOENT || errno == ESRCH ? ThreadState::at_rest : ThreadState::runnable;
  if (status.contains("\nState:\tR")) return ThreadState::runnable;
  return status.contains("\nState:\tD") ? ThreadState::blocked : ThreadState::at_rest;
}

std::optional<Duration> Processes::run_time(pid_t thread) const {
  const auto stat = std::make_shared<std::string>();
  const auto look = [=, proc = folder_] { *stat = proc->read(thread, fmt::format("task/{}/stat", thread)); };
  if (!run_detached(loop_, loop_.now() + kPatienceWithProc, look) || stat->empty()) return std::nullopt;
  return StatColumns(*stat).run_time();
}

bool Processes::waits_for_fuse(pid_t thread) const {
  return folder_->read(thread, "wchan").contains("request_wait");
}

}  // namespace wick::mount
