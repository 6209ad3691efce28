// The longest recent wait. Timeouts follow that and not the mean, because under load it is the long waits
// that are mistaken for a dead server.
#pragma once

#include <algorithm>

#include "wick/time.h"

namespace wick::files {

class RecentPeak {
 public:
  void add(Duration sample, Instant now) {
    latest_ = sample;
    if (sample < faded(now)) return;
    peak_ = sample;
    peaked_at_ = now;
  }

  Duration at(Instant now) const { return std::max(latest_, faded(now)); }

 private:
  static constexpr Duration kHalfLife = 500ms;

  Duration faded(Instant now) const {
    return peak_ / (int64_t{1} << std::min<int64_t>((now - peaked_at_) / kHalfLife, 32));
  }

  Duration latest_{};
  Duration peak_{};
  Instant peaked_at_{};
};

}  // namespace wick::files
