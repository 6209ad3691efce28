// Tells a backlog from a burst or a stall: a queue that has not been empty for several periods, and holds
// more than could be served in three at the best recent rate. For a while after that, it is kept to that
// length without further proof.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "wick/time.h"

namespace wick::kernel {

class Backlog {
 public:
  void on_taken() { ++taken_; }

  // Asked at each arrival, with the length of the queue that it finds.
  bool refuses(size_t length, Instant now) {
    if (length == 0 || now - period_started_ >= kPeriod) {
      if (length > 0) recent_[periods_ % recent_.size()] = taken_;
      periods_ = length == 0 ? 0 : periods_ + 1;
      period_started_ = now;
      taken_ = 0;
    }
    const bool wary = now < wary_until_;
    if (length < kLeastLimit || (!wary && periods_ < recent_.size())) return false;
    if (length < kPeriodsOfWork * std::ranges::max(recent_)) return false;
    wary_until_ = now + kWariness;
    return true;
  }

 private:
  static constexpr Duration kPeriod = 25ms;
  static constexpr size_t kPeriodsOfWork = 3;
  static constexpr Duration kWariness = 500ms;
  // A few callers of a slow service are better off in its queue.
  static constexpr size_t kLeastLimit = 32;

  Instant period_started_;
  Instant wary_until_;
  size_t taken_ = 0;
  size_t periods_ = 0;  // Since the queue was last empty. A stall, however long, is only one.
  std::array<size_t, 6> recent_{};
};

}  // namespace wick::kernel
