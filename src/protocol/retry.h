// The kernel already repeats a call until its deadline. These loops are for the few callers that must go on
// trying after that, or whose work is more than one call.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/outage.h"
#include "wick/loop.h"

namespace wick {

// Pauses that double from `first` to `longest`. Each is up to a quarter shorter, so that nodes drift apart.
class Backoff {
 public:
  Backoff(Loop& loop, Duration first, Duration longest) : loop_(loop), first_(first), longest_(longest) {}
  Backoff(Loop& loop, Duration pause) : Backoff(loop, pause, pause) {}

  Loop& loop() const { return loop_; }
  Duration next() {
    const Duration pause = std::exchange(pause_, std::min(2 * pause_, longest_));
    return pause - Duration(loop_.random_below(pause.count() / 4 + 1));
  }
  void reset() { pause_ = first_; }

 private:
  Loop& loop_;
  Duration first_;
  Duration longest_;
  Duration pause_ = first_;
};

// Runs `body`, with a pause between runs, until `is_final` accepts its result. Returns that result.
template <typename Body, typename IsFinal>
auto repeat_until(Backoff backoff, Body body, IsFinal is_final) {
  for (;; backoff.loop().sleep_for(backoff.next())) {
    auto result = body();
    if (is_final(result)) return result;
  }
}

// Runs `body` until it succeeds or gives an error that is not transient, and returns its last result.
template <typename Body, typename IsTransient = decltype(&is_outage)>
auto retry(Backoff backoff, Body body, IsTransient is_transient = is_outage) {
  return repeat_until(backoff, std::move(body),
                      [&](const auto& result) { return result || !is_transient(result.error()); });
}

// Pass this to `retry` to go on until the body succeeds.
inline bool any_error(const Error& /*error*/) { return true; }

}  // namespace wick
