// How much of its long messages one end of a channel may send. kernel/serving/intake.h is the other end.
//
// A *position* counts the bytes that have been sent in this way. The client may go past the position that has
// been granted by its *opening*, and asks for more as it starts, so that a lone sender need not wait.
#pragma once

#include <algorithm>
#include <optional>

#include "kernel/wire/packet.h"
#include "wick/time.h"

namespace wick::kernel {

class Allowance {
 public:
  Allowance(bool is_between_servers, Instant invited_at)
      : least_opening_(is_between_servers ? kOpeningOfServers : kLeastOpening),
        opening_(least_opening_),
        free_until_(invited_at + kFreeFor) {}

  size_t room(Instant now) const {
    return now < free_until_ ? SIZE_MAX : std::max(granted_ + opening_, sent_) - sent_;
  }
  bool awaits_answer(Instant now) const { return !takes_turns_ && room(now) == 0; }
  uint64_t granted() const { return granted_; }
  // Whether the turn that ended at this position has been used, or need not be.
  bool has_used(uint64_t turn) const { return !takes_turns_ || sent_ >= turn + opening_; }

  // The position to ask for, if it is time to.
  std::optional<uint64_t> ask(size_t unsent, Duration retry_time, Instant now) {
    const uint64_t wanted = sent_ + std::min(unsent, kMostWanted);
    if (now < next_ask_ && !(takes_turns_ && wanted > asked_ + kLeastOpening)) return std::nullopt;
    next_ask_ = now + std::min<Duration>(retry_time * (1 << std::min(unanswered_++, 8U)), kLongestAskGap);
    return asked_ = wanted;
  }
  Instant next_ask() const { return next_ask_; }
  unsigned unanswered() const { return unanswered_; }

  void on_sent(size_t bytes, Instant now) {
    sent_ += bytes;
    if (now < free_until_) granted_ = sent_;
  }
  // Turns are not saved up, or a crowd could use them all at once.
  void on_idle() { sent_ = std::max(sent_, granted_); }

  void on_free(size_t opening, Instant now) {
    takes_turns_ = false;
    unanswered_ = 0;
    granted_ = sent_ = std::max(sent_, granted_);
    opening_ = std::max(opening, least_opening_);
    free_until_ = now + kFreeFor;
    next_ask_ = now + kFreeFor / 4;
  }

  // The next turn should come within `patience`.
  void on_turn(uint64_t position, Duration patience, Instant now) {
    takes_turns_ = true;
    unanswered_ = 0;
    granted_ = std::max(granted_, position);
    opening_ = kLeastOpening;
    free_until_ = Instant::min();
    next_ask_ = now + patience;
  }

 private:
  // With the end of a request, which takes no turn, this lets a small file go at once.
  static constexpr size_t kLeastOpening = 16 << 10;
  // The longest append to a log goes at once, until the channel has been given a turn.
  static constexpr size_t kOpeningOfServers = 256 << 10;
  static constexpr Duration kFreeFor = 200ms;
  static constexpr Duration kLongestAskGap = 200ms;

  size_t least_opening_;
  size_t opening_;
  uint64_t sent_ = 0;
  uint64_t granted_ = 0;
  uint64_t asked_ = 0;
  bool takes_turns_ = false;
  unsigned unanswered_ = 0;
  Instant free_until_;
  Instant next_ask_ = Instant::min();
};

}  // namespace wick::kernel
