#include "servers/process/sandbox/input_tracer.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "servers/process/sandbox/blocked_reader.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

constexpr timespec kLongestQuiet = {.tv_sec = 60};
// Tracing is slow, so a job that has gone back to work is soon let go.
constexpr int kMostStops = 10'000;
constexpr int kSawTest = 1;
constexpr int kAtCall = SIGTRAP | 0x80;

void seize_all() {
  constexpr long kOptions =
      PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE;
  any_numbered_in("/proc", [](const fs::path& process) {
    return process.filename() != "1" && any_numbered_in(process / "task", [](const fs::path& thread) {
             const pid_t id = std::atoi(thread.filename().c_str());
             if (ptrace(PTRACE_SEIZE, id, 0L, kOptions) == 0) ptrace(PTRACE_INTERRUPT, id, 0L, 0L);
             return false;
           });
  });
}

// Lets the thread go on as if it were not traced: a signal is delivered, and a stopped process stays stopped.
void resume(pid_t thread, int status) {
  const int event = status >> 16;
  const long signal = WSTOPSIG(status);
  if (event == PTRACE_EVENT_STOP && signal != SIGTRAP) {
    ptrace(PTRACE_LISTEN, thread, 0L, 0L);
  } else {
    ptrace(PTRACE_SYSCALL, thread, 0L, event != 0 || signal == kAtCall ? 0L : signal);
  }
}

// The threads are let go when this process exits. It does that only between two stops, or a signal could be
// lost.
bool trace_for_test(int pipe) {
  sigset_t awaited;
  sigemptyset(&awaited);
  for (const int signal : {SIGCHLD, SIGTERM}) sigaddset(&awaited, signal);
  sigprocmask(SIG_BLOCK, &awaited, nullptr);
  seize_all();
  for (int stops = 0; stops < kMostStops; ++stops) {
    int status = 0;
    const pid_t thread = waitpid(-1, &status, WNOHANG | __WALL);
    if (thread < 0) return false;
    if (thread == 0) {
      const int signal = sigtimedwait(&awaited, nullptr, &kLongestQuiet);
      if (signal != SIGCHLD) return false;
    } else if (WIFSTOPPED(status)) {
      if (WSTOPSIG(status) == kAtCall && is_testing(fmt::format("/proc/{}", thread), pipe)) return true;
      resume(thread, status);
    }
  }
  return false;
}

}  // namespace

bool InputTracer::has_seen_test(int pipe) {
  if (seen_ || helper_ > 0) return seen_;
  helper_ = fork_into(0);
  if (helper_ == 0) _exit(trace_for_test(pipe) ? kSawTest : 0);
  return false;
}

void InputTracer::note_exit(pid_t pid, int status) {
  if (pid != helper_) return;
  helper_ = 0;
  seen_ = WIFEXITED(status) && WEXITSTATUS(status) == kSawTest;
}

void InputTracer::stop() const {
  if (helper_ > 0) kill(helper_, SIGTERM);
}

}  // namespace wick::process
