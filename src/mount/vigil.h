// Keeps the loop awake between the requests of a process that makes them in quick succession, such as one
// that writes through stdio. Waking the loop for each would cost that process more than answering does.
#pragma once

#include <bit>
#include <cstdint>

#include "wick/loop.h"

namespace wick::mount {

class Vigil {
 public:
  explicit Vigil(Loop& loop) : loop_(loop), timer_(loop, [this] { stay_awake(); }) {}

  void on_request() {
    const Instant now = loop_.now();
    recent_ = recent_ << 1 | (now < until_ ? 1 : 0);
    until_ = now + kLongestGap;
    // On a machine with no core to spare the gaps grow long, and this stops.
    if (std::popcount(recent_) >= 6) stay_awake();
  }

 private:
  static constexpr Duration kLongestGap = 250us;

  void stay_awake() {
    if (const Instant now = loop_.now(); now < until_) timer_.start(now + 1ns);
  }

  Loop& loop_;
  Timer timer_;
  Instant until_ = {};
  uint8_t recent_ = 0;  // A bit for each of the last eight gaps, set if it was short.
};

}  // namespace wick::mount
