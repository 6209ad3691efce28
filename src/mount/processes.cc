#include "mount/processes.h"

#include <csignal>
#include <iterator>
#include <utility>

#include "mount/proc_folder.h"

namespace wick::mount {
namespace {

// The numbers in a thread's `stat`, by their place in proc(5).
class StatColumns {
 public:
  StatColumns(const ProcFolder& proc, pid_t thread) {
    const std::string stat = proc.read(thread, "stat");
    std::istringstream text(stat.substr(stat.rfind(')') + 1));
    columns_.assign(std::istream_iterator<std::string>(text), {});
  }

  int death_signal() const { return static_cast<int>(at(52) & 0x7f); }
  bool forked_without_exec() const { return (at(9) & 0x40) != 0; }

 private:
  uint64_t at(size_t place) const {
    return place - 3 < columns_.size() ? std::strtoul(columns_[place - 3].c_str(), nullptr, 10) : 0;
  }

  std::vector<std::string> columns_;
};

}  // namespace

Processes::Processes(LinuxLoop& loop, int proc_descriptor)
    : loop_(loop), folder_(std::make_shared<ProcFolder>(proc_descriptor)) {}

pid_t Processes::process_of(pid_t thread) const {
  const auto process = static_cast<pid_t>(field(folder_->read(thread, "status"), "Tgid"));
  return process != 0 ? process : thread;
}

bool Processes::told_to_end(pid_t thread) const {
  // Linux turns every signal that will kill into a pending SIGKILL.
  constexpr uint64_t kEnding = 1 << (SIGKILL - 1) | 1 << (SIGINT - 1) | 1 << (SIGTERM - 1);
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return true;
  const uint64_t pending = field(status, "SigPnd", 16) | field(status, "ShdPnd", 16);
  return !is_exiting(status) && (pending & ~field(status, "SigBlk", 16) & kEnding) != 0;
}

bool Processes::at_rest(pid_t thread) const {
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return errno == ENOENT || errno == ESRCH;
  return !status.contains("\nState:\tR") && !status.contains("\nState:\tD");
}

bool is_dismissal(int signal) { return signal == SIGPIPE || signal == SIGTERM || signal == SIGHUP; }

bool has_only_forked(const ProcFolder& proc, pid_t process) {
  return StatColumns(proc, process).forked_without_exec();
}

std::optional<Death> death_of(const ProcFolder& proc, pid_t thread) {
  const std::string status = proc.read(thread, "status");
  if (!is_exiting(status)) return std::nullopt;
  const StatColumns stat(proc, thread);
  // The exit code tells, where PF_SIGNALED does not: a plain `exit` sets that on all the other threads.
  const int signal = stat.death_signal();
  if (signal == 0) return std::nullopt;
  constexpr uint64_t kKeyboardSignals = 1 << (SIGINT - 1) | 1 << (SIGQUIT - 1);
  return Death{.process = static_cast<pid_t>(field(status, "Tgid")),
               .signal = signal,
               .parent = static_cast<pid_t>(field(status, "PPid")),
               .in_background = (~field(status, "SigIgn", 16) & kKeyboardSignals) == 0,
               // Every further thread has that flag too.
               .only_forked = stat.forked_without_exec() && std::cmp_equal(field(status, "Tgid"), thread),
               .over = status.contains("\nState:\tZ") && field(status, "Threads") == 1};
}

}  // namespace wick::mount
