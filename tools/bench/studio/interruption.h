// Ctrl-C ends the load early instead of the process, so that the pool is given back.
#pragma once

#include <atomic>
#include <csignal>

namespace wick::bench {

inline std::atomic<bool> interrupted = false;

// A second signal ends the process.
inline void catch_interruptions() {
  struct sigaction action = {};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) ::sigaction(signal, &action, nullptr);
}

}  // namespace wick::bench
