// How often a client channel as a whole may repeat its requests. Each request has a timer of its own, which
// is right for random loss. But rounds of resends that draw nothing at all have more likely met a queue,
// which they must not lengthen.
#pragma once

#include <algorithm>

#include "kernel/timing.h"
#include "kernel/tuning.h"

namespace wick::kernel {

class ResendRounds {
 public:
  ResendRounds(Loop& loop, const Tuning& tuning) : loop_(loop), tuning_(tuning) {}

  Instant next() const { return next_; }
  // Too many rounds have gone unheard for new calls to be worth sending.
  bool is_unheard() const { return unheard_ > kRoundsOfLoss; }

  Duration backed_off(Duration first, unsigned doublings) const {
    return jittered(loop_, doubled(first, doublings, std::max(first, tuning_.longest_retry_gap)));
  }

  void on_round(Duration retry_time, Instant now) {
    if (++unheard_ >= kRoundsOfLoss) next_ = now + backed_off(retry_time, 2 * unheard_ - 2);
  }

  // The other replies may be just behind this one, so the next round does not go at once.
  void on_answer(Duration retry_time, Instant now) {
    unheard_ = 0;
    next_ = std::min(next_, now + retry_time);
  }

  // Without budget, the channel's overdue requests go together, and less and less often.
  Instant next_unbudgeted() const { return next_unbudgeted_; }
  bool join_unbudgeted(unsigned retries, Instant now) {
    if (now >= next_unbudgeted_) {
      last_unbudgeted_ = now;
      next_unbudgeted_ = now + backed_off(tuning_.unbudgeted_retry_gap, retries + 1);
    }
    return now == last_unbudgeted_;
  }

 private:
  static constexpr unsigned kRoundsOfLoss = 2;

  Loop& loop_;
  const Tuning& tuning_;
  unsigned unheard_ = 0;
  Instant next_;
  Instant last_unbudgeted_;
  Instant next_unbudgeted_;
};

}  // namespace wick::kernel
