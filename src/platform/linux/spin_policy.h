// Whether to poll for a moment before sleeping. Waking a core takes several times as long as a round trip
// between two that are awake, so spinning pays when most waits are short, and is waste at any other time.
#pragma once

#include <algorithm>

#include "wick/time.h"

namespace wick {

class SpinPolicy {
 public:
  // This is about what it costs to sleep and be woken, so a spin that finds nothing at most doubles the cost.
  static constexpr Duration kSpinTime = 50us;

  bool should_spin() const { return score_ >= kEnough; }

  void on_spin(bool found_work) { note(found_work); }
  // A sleep this short might have been a successful spin, since it includes the time taken to wake. When
  // spins keep proving that wrong, as on a machine with no core to spare, it is believed less and less often.
  void on_sleep(Duration time) {
    if (distrust_left_ > 0) {
      --distrust_left_;
    } else {
      note(time < 2 * kSpinTime);
    }
  }

 private:
  static constexpr int kFull = 256;
  static constexpr int kEnough = kFull * 3 / 4;
  static constexpr int kLongestDistrust = 1024;

  void note(bool was_short) {
    const bool spinning = should_spin();
    score_ += ((was_short ? kFull : 0) - score_) / 8;
    if (spinning && was_short && distrust_ > 0) --distrust_;
    if (spinning && !should_spin())
      distrust_left_ = distrust_ = std::min(2 * distrust_ + 8, kLongestDistrust);
  }

  int score_ = 0;
  int distrust_ = 0;
  int distrust_left_ = 0;
};

}  // namespace wick
