// Lets bytes through at a steady rate, and in bursts of a bounded size.
#pragma once

#include <algorithm>

#include "wick/time.h"

namespace wick::files {

class ByteRation {
 public:
  // A burst is what the rate allows in `longest_debt`.
  ByteRation(Duration time_per_byte, Duration longest_debt)
      : time_per_byte_(time_per_byte), longest_debt_(longest_debt) {}

  // False, with nothing spent, if the ration has run out.
  bool spend(uint64_t bytes, Instant now) {
    if (paid_until_ > now + longest_debt_) return false;
    paid_until_ = std::max(paid_until_, now) + time_for(bytes);
    return true;
  }
  void earn(uint64_t bytes, Instant now) { paid_until_ = std::max(now, paid_until_ - time_for(bytes)); }

 private:
  Duration time_for(uint64_t bytes) const { return static_cast<int64_t>(bytes) * time_per_byte_; }

  Duration time_per_byte_;
  Duration longest_debt_;
  Instant paid_until_{};
};

}  // namespace wick::files
