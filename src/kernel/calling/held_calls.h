// The calls of one class that wait at their client, and the turns at which they may go.
//
// The server's `Pacer` sets the gap between turns. A channel saves up a few, so one that calls only now and
// then is never held, however many others are.
//
// A turn also waits until the last has been answered, which bounds the server's queue while news of a longer
// gap is on its way.
#pragma once

#include <algorithm>

#include "kernel/calling/exchange.h"

namespace wick::kernel {

class HeldCalls {
 public:
  bool empty() const { return in_order_.empty() && hurried_.empty(); }
  void hold(Exchange& exchange) { in_order_.push_back(exchange); }

  // Calls go in order, except that one whose deadline is before `too_soon` would probably waste the server's
  // work, and so gives way. It must not be empty.
  Exchange& next(Instant too_soon) {
    while (!in_order_.empty() && in_order_.front().deadline() < too_soon) {
      Exchange& late = in_order_.front();
      in_order_.pop_front();
      hurried_.push_back(late);
    }
    return in_order_.empty() ? hurried_.back() : in_order_.front();
  }

  void on_begun() { unreported_ = std::min(unreported_ + 1, kMostUnreported); }
  // For the next request to carry. See `RequestTerms`.
  uint8_t report_demand() {
    const auto reported = static_cast<uint8_t>(std::min<int>(unreported_, kMostDemand));
    unreported_ -= reported;
    return reported;
  }

  void on_asking() { ++asking_; }
  void on_answered() { --asking_; }
  bool awaits_answer() const { return paced() && asking_ > 0; }

  bool paced() const { return gap_ > 0ns; }
  Instant next_turn() const {
    return paced() ? counted_at_ + gap_ * std::max(kTurn - saved_, int64_t{0}) / kTurn : Instant();
  }

  void take_turn(Instant now) {
    save_up(now);
    saved_ = std::max(saved_ - kTurn, int64_t{0});
  }

  void set_gap(Duration gap, Duration handled, Instant now) {
    if (gap == gap_) return;
    save_up(now);
    // The gap shrinks by steps, or every client would release all its held calls at once. The replies of slow
    // handlers come too seldom for that.
    const bool by_steps = !empty() && gap_ >= kLeastGap && handled < kSlowHandler;
    gap_ = std::max(gap, by_steps ? std::min(gap_, kLongestStep) * 7 / 8 : 0ns);
  }

 private:
  static constexpr Duration kLeastGap = 200us;
  static constexpr Duration kLongestStep = 20ms;
  static constexpr Duration kSlowHandler = 20ms;
  static constexpr int kMostUnreported = 4 * kMostDemand;
  static constexpr int64_t kTurn = 1024;
  static constexpr int64_t kMostSaved = 4 * kTurn;
  // Turns are saved this slowly while there is no gap, so a heavy caller has none in hand when an overload
  // begins.
  static constexpr Duration kUnpacedGap = 50ms;

  void save_up(Instant now) {
    const Duration gap = paced() ? gap_ : kUnpacedGap;
    const Duration passed = std::min(now - std::exchange(counted_at_, now), gap * kMostSaved / kTurn);
    saved_ = std::min(saved_ + passed * kTurn / gap, kMostSaved);
  }

  List<Exchange> in_order_;
  List<Exchange> hurried_;
  size_t asking_ = 0;
  int unreported_ = 0;
  Duration gap_{};
  int64_t saved_ = kMostSaved;
  Instant counted_at_;
};

}  // namespace wick::kernel
