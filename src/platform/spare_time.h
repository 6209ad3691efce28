// A trip to another core and back takes longer than hashing or copying a chunk does, unless that core is
// awake already. So a loop does a little such work itself, and sends it elsewhere only when it keeps coming.
#pragma once

#include <algorithm>

#include "wick/loop.h"

namespace wick {

class SpareTime {
 public:
  // Runs the work, which must be brief and must not block, unless the loop has done its share lately.
  template <typename Work>
  bool try_to(Loop& loop, Work work) {
    const Instant began = loop.now();
    if (earned_at_ > began + kShare * kLongestRun) return false;
    work();
    earned_at_ = std::max(earned_at_, began) + kShare * (loop.now() - began);
    return true;
  }

 private:
  // One part of the loop's time in this many.
  static constexpr int kShare = 5;
  static constexpr Duration kLongestRun = 500us;

  Instant earned_at_;  // Until this time the loop has done its share of such work.
};

}  // namespace wick
