#include "mount/processes.h"

#include <csignal>
#include <iterator>
#include <utility>

#include "mount/proc_folder.h"

namespace wick::mount {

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

std::optional<Death> death_of(const ProcFolder& proc, pid_t thread) {
  const std::string status = proc.read(thread, "status");
  if (!is_exiting(status)) return std::nullopt;
  const std::string stat = proc.read(thread, "stat");
  std::istringstream text(stat.substr(stat.rfind(')') + 1));
  const std::vector<std::string> columns(std::istream_iterator<std::string>(text), {});
  const auto column = [&](size_t number) {
    return number - 3 < columns.size() ? std::strtoul(columns[number - 3].c_str(), nullptr, 10) : 0;
  };
  // The exit code tells, where PF_SIGNALED does not: a plain `exit` sets that on all the other threads.
  const auto signal = static_cast<int>(column(52) & 0x7f);
  if (signal == 0) return std::nullopt;
  constexpr uint64_t kForkedWithoutExec = 0x40;
  constexpr uint64_t kKeyboardSignals = 1 << (SIGINT - 1) | 1 << (SIGQUIT - 1);
  return Death{
      .process = static_cast<pid_t>(field(status, "Tgid")),
      .signal = signal,
      .parent = static_cast<pid_t>(field(status, "PPid")),
      .in_background = (~field(status, "SigIgn", 16) & kKeyboardSignals) == 0,
      // Every further thread has that flag too.
      .only_forked = (column(9) & kForkedWithoutExec) != 0 && std::cmp_equal(field(status, "Tgid"), thread),
      .over = status.contains("\nState:\tZ") && field(status, "Threads") == 1};
}

}  // namespace wick::mount
