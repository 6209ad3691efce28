// Whether threads that help a socket would find cores of their own. Without, they only hold packets up.
//
// The sign is work of microseconds that takes milliseconds. When that keeps happening the helpers rest, and
// for twice as long if it happens again as soon as they are back.
#pragma once

#include <algorithm>
#include <atomic>

#include "platform/linux/clock.h"
#include "wick/time.h"

namespace wick {

class SpareCores {
 public:
  // How many cores this process may use beside the loop's.
  static size_t allowed();

  // For the loop only.
  bool available(Instant now);

  // For any system thread. Does `work`, and notes whether it stalled.
  template <typename Work>
  void time(Work&& work) {
    const Duration start = read_clock(CLOCK_MONOTONIC);
    work();
    if (const Duration took = read_clock(CLOCK_MONOTONIC) - start; took > kStall)
      stalled_nanoseconds_ += std::min(took, kLongestStall).count();
  }

 private:
  static constexpr Duration kStall = 1ms;
  // A longer stall is a pause of the whole process, and is not counted.
  static constexpr Duration kLongestStall = 6ms;

  std::atomic<int64_t> stalled_nanoseconds_ = 0;
  Instant counting_since_;
  Duration rest_{};
  Instant rest_until_;
};

}  // namespace wick
