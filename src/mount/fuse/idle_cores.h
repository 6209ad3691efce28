// How many of the machine's cores have been idle lately, from readings of their total idle time.
#pragma once

#include <optional>

#include "wick/time.h"

namespace wick::mount {

class IdleCores {
 public:
  bool wants_reading(Instant now) const { return !read_at_ || now >= *read_at_ + kLeastPeriod; }
  void note(Instant now, Duration total_idle) {
    if (read_at_) count_ = (total_idle - total_idle_) / (now - *read_at_);
    read_at_ = now;
    total_idle_ = total_idle;
  }

  // Whether a quarter of the `allowed` cores were idle, even if all the others were.
  bool has_plenty(int64_t allowed, int64_t online) const {
    return 4 * (count_ - (online - allowed)) >= allowed;
  }

 private:
  // Linux gives the total in steps of 10 ms.
  static constexpr Duration kLeastPeriod = 20ms;

  std::optional<Instant> read_at_;
  Duration total_idle_ = {};
  int64_t count_ = 0;
};

}  // namespace wick::mount
