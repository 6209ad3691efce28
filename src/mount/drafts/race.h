// Paces the attempts of one save that keeps losing to other machines' saves of the same name.
#pragma once

#include "protocol/retry.h"
#include "wick/session.h"

namespace wick::mount {

class Race {
 public:
  explicit Race(const Client& client)
      : loop_(client.session.loop()), timeout_(client.timeout), backoff_(loop_, 1ms, kLongestPause) {}

  // Whether it still gives way to another's pending version, whose release may be a moment away.
  bool yields() const { return loop_.now() < began_ + kPatienceWithPending; }

  // Sleeps until the next attempt. `version` is the name's. While that keeps changing the servers work, and
  // this save's turn will come, so the timeout starts again.
  Result<void> pause(uint64_t version) {
    const Instant now = loop_.now();
    if (std::exchange(version_, version) != version) changed_ = now;
    if (now > changed_ + timeout_ || now > began_ + kMostTimeouts * timeout_)
      return fail(Code::timeout, "other machines kept changing it");
    // Those that have waited longest try most often, or newcomers would keep beating them.
    const Duration range = now > began_ + timeout_ ? kLongestPause / 20 : backoff_.next();
    // The pause is random over its whole range, so that racing writers do not collide again.
    loop_.sleep_for(Duration(loop_.random_below(range.count())));
    return {};
  }

 private:
  static constexpr Duration kLongestPause = 1s;
  static constexpr Duration kPatienceWithPending = 1s;
  static constexpr int kMostTimeouts = 20;

  Loop& loop_;
  Duration timeout_;
  Backoff backoff_;
  Instant began_ = loop_.now();
  Instant changed_ = began_;
  uint64_t version_ = 0;
};

}  // namespace wick::mount
