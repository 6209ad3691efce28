#include "platform/linux/spare_cores.h"

#include <sched.h>

#include <algorithm>
#include <thread>

namespace wick {
namespace {

// Stalls are remembered for this long. They are too frequent once they add up to one helper that never has a
// core.
constexpr Duration kStallMemory = 40ms;
constexpr Duration kShortestRest = 40ms;
constexpr Duration kLongestRest = 1s;

}  // namespace

size_t SpareCores::allowed() {
  static const size_t allowed = [] {
    cpu_set_t cores;
    const bool known = sched_getaffinity(0, sizeof cores, &cores) == 0;
    return std::max<size_t>(known ? CPU_COUNT(&cores) : std::thread::hardware_concurrency(), 1) - 1;
  }();
  return allowed;
}

bool SpareCores::available(Instant now) {
  if (stalled_nanoseconds_ == 0 || now < rest_until_ || now - counting_since_ > kStallMemory) {
    stalled_nanoseconds_ = 0;
    counting_since_ = now;
  } else if (Duration(stalled_nanoseconds_) >= kStallMemory) {
    const bool again = now - rest_until_ < 2 * kStallMemory + rest_;
    rest_ = again ? std::clamp(2 * rest_, kShortestRest, kLongestRest) : kShortestRest;
    rest_until_ = now + rest_;
  }
  return now >= rest_until_ && allowed() > 0;
}

}  // namespace wick
