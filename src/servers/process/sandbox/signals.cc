#include "servers/process/sandbox/signals.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <functional>
#include <thread>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kLongestWaitForStop = 2s;

// Whether `test` holds for any process of the group, given its folder in /proc and its id.
bool any_member(std::optional<pid_t> group, const std::function<bool(const fs::path&, pid_t)>& test) {
  return any_numbered_in("/proc", [&](const fs::path& folder) {
    const pid_t pid = std::atoi(folder.filename().c_str());
    return pid != getpid() && (!group || getpgid(pid) == group) && test(folder, pid);
  });
}

bool may_be_forking(const fs::path& thread) {
  const std::string status = read_file(AT_FDCWD, thread / "status");
  if (!status.contains("\nState:\tD")) return status.contains("\nState:\tR");
  const auto call = static_cast<long>(number_after(read_file(AT_FDCWD, thread / "syscall"), ""));
  return call == SYS_clone || call == SYS_fork;
}

// A child that is being made is stopped with its parent, but is not in /proc until the fork is over.
void await_forks(std::optional<pid_t> group) {
  const auto deadline = std::chrono::steady_clock::now() + kLongestWaitForStop;
  const auto is_busy = [](const fs::path& folder, pid_t) {
    return any_numbered_in(folder / "task", may_be_forking);
  };
  while (any_member(group, is_busy) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(1ms);
}

}  // namespace

// Linux prefers the main thread of a running process, but gives a stopped one's signal to whichever thread
// wakes first. Python's handlers would then wait for as long as its main thread sleeps.
void stop_and_signal(int signal, std::optional<pid_t> group) {
  const pid_t all = -group.value_or(1);
  kill(all, SIGSTOP);
  if (signal == SIGKILL) {
    kill(all, signal);
    return;
  }
  await_forks(group);
  any_member(group, [&](const fs::path& folder, pid_t pid) {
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
