// How long a thread asks to run before others have a turn. It changes nobody's share of the processor, but a
// thread that wakes with a shorter slice than the running one's goes first. Linux before 6.12 ignores it.
#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "wick/time.h"

namespace wick {

inline constexpr Duration kShortestSlice = 100us;
inline constexpr Duration kUsualSlice = 0us;

// For the calling thread, and for those that it starts later.
inline void ask_for_slice(Duration slice) {
  // The C library declares neither the calls nor their argument.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } settings{};
  if (syscall(SYS_sched_getattr, 0, &settings, sizeof settings, 0) != 0 || settings.policy != SCHED_OTHER)
    return;
  settings.runtime = slice.count();
  syscall(SYS_sched_setattr, 0, &settings, 0);
}

}  // namespace wick
