// Whether a kernel's background calls are few enough to be spared pacing.
//
// An overload is made by callers that never stop. One that reads a job's eighty outputs and falls quiet again
// adds nothing to it, but would wait for eighty turns. So a kernel has an allowance, which is used up both by
// the number of its calls and by the time for which it keeps making them, and which returns while it is
// quiet. See journal/pacing.md.
#pragma once

#include <algorithm>
#include <utility>

#include "wick/time.h"

namespace wick::kernel {

class LightUse {
 public:
  // Counts a new call, and says whether the allowance covered it.
  bool covers_call(Instant now) {
    const Duration since_last = now - std::exchange(last_call_, now);
    const Duration active = std::min(since_last, kActiveAfterCall);
    // The allowance may go negative, so that a steady caller still counts as heavy during its chance pauses.
    left_ = std::max(left_ - active - kCostOfCall, -kWhole);
    left_ = std::min(left_ + (since_last - active) / 2, kWhole);
    return left_ > 0ns;
  }

  // A server that refuses calls has no room even for light callers.
  void forfeit() { left_ = std::min<Duration>(left_, 0ns); }

 private:
  static constexpr Duration kWhole = 1s;
  static constexpr Duration kCostOfCall = 2ms;
  static constexpr Duration kActiveAfterCall = 100ms;

  Duration left_ = kWhole;
  Instant last_call_;
};

}  // namespace wick::kernel
