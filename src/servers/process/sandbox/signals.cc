#include "servers/process/sandbox/signals.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

// Linux prefers the main thread of a running process, but gives a stopped one's signal to whichever thread
// wakes first. Python's handlers would then wait for as long as its main thread sleeps.
void stop_and_signal(int signal, std::optional<pid_t> group) {
  const pid_t all = -group.value_or(1);
  kill(all, SIGSTOP);
  if (signal == SIGKILL) {
    kill(all, signal);
    return;
  }
  any_numbered_in("/proc", [&](const std::filesystem::path& folder) {
    const pid_t pid = std::atoi(folder.filename().c_str());
    if (pid == getpid() || (group && getpgid(pid) != group)) return false;
    const std::string status = read_file(AT_FDCWD, folder / "status");
    if (status.contains("\nState:\tZ") || has_signal(status, "\nSigBlk:", signal)) {
      kill(pid, signal);
    } else {
      tgkill(pid, pid, signal);
    }
    return false;
  });
}

}  // namespace wick::process
