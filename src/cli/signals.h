// Signals as something that the loop can wait for.
#pragma once

#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::cli {

// Blocks the signals, and returns a descriptor to read them from. Call it before any other system thread
// exists, or that thread would receive them instead.
inline Descriptor catch_signals(const std::vector<int>& numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

// A shell shows a death by a signal as this plus the signal's number.
inline constexpr int kSignalled = 128;

// Shells, `make` and the mount all tell such a death from an exit with the same status.
[[noreturn]] inline void die_of(int number) {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  signal(number, SIG_DFL);
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, number);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  raise(number);
  _exit(kSignalled + number);  // The first process of a container ignores it.
}

// Ctrl-C and its like, as far as they would end the process.
inline std::vector<int> ending_signals() {
  std::vector<int> numbers;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action = {};
    if (sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) numbers.push_back(number);
  }
  return numbers;
}

// Blocks this Wick thread until one of those comes. Afterwards, and if it is cancelled, they act as usual,
// but for a second SIGTERM. `timeout` sends two at once, and the second must not end the cleaning up.
inline void wait_for_ending_signal(LinuxLoop& loop) {
  sigset_t before;
  pthread_sigmask(SIG_BLOCK, nullptr, &before);
  const Descriptor signals = catch_signals(ending_signals());
  const Finally restore([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  signalfd_siginfo info = {};
  while (read(signals.get(), &info, sizeof info) < 0) loop.wait_readable(signals.get());
  if (info.ssi_signo == SIGTERM) signal(SIGTERM, SIG_IGN);
}

}  // namespace wick::cli
