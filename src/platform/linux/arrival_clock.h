// How long a datagram has waited. Linux stamps it by the wall clock, which may have been set since, or may be
// faked for this process alone. A wait that cannot be true is taken for a change in the difference between
// the two readings.
#pragma once

#include "wick/time.h"

namespace wick {

class ArrivalClock {
 public:
  // `apparent` is the wall clock now, less the datagram's timestamp. The socket was empty `at_most()` ago,
  // which bounds the result.
  Duration waited(Duration apparent, const auto& at_most) {
    const Duration wait = apparent - skew_;
    if (wait >= 0ns && (wait <= kStampToSocket || wait - kStampToSocket <= at_most())) return wait;
    skew_ = apparent;
    return 0ns;
  }

 private:
  // A busy machine may take this long to queue a datagram that it has stamped.
  static constexpr Duration kStampToSocket = 20ms;

  Duration skew_{};
};

}  // namespace wick
