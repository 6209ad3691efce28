// The latencies that a benchmark's clients measured, put together.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "wick/time.h"

namespace wick::cli {

using Times = std::vector<Duration>;

class SortedTimes {
 public:
  explicit SortedTimes(std::span<const Times> lists) {
    for (const Times& more : lists) all_.insert(all_.end(), more.begin(), more.end());
    std::ranges::sort(all_);
  }

  size_t count() const { return all_.size(); }
  // By nearest rank, so that every figure is one that was measured. There must be at least one.
  double percentile_ms(size_t percent) const { return all_[(count() * percent + 99) / 100 - 1] / 1.0ms; }

 private:
  Times all_;
};

}  // namespace wick::cli
