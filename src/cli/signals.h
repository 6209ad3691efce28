// Signals as something that the loop can wait for.
#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <vector>

#include "platform/linux/descriptor.h"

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

}  // namespace wick::cli
