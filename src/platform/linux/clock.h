// Linux's clocks, for code that cannot ask a loop.
#pragma once

#include <ctime>

#include "wick/time.h"

namespace wick {

inline Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return duration_of(time);
}

}  // namespace wick
