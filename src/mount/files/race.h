// The loop of every save: try, lose to another machine's save of the same name, move onto that, and try
// again.
#pragma once

#include <functional>

#include "mount/files/append_queues.h"
#include "protocol/for_ever.h"
#include "protocol/retry.h"
#include "wick/session.h"

namespace wick::mount {

class Race {
 public:
  // A turn's queue sets the pauses, since it remembers the races before this one.
  explicit Race(const Client& client, AppendQueues::Turn* turn = nullptr)
      : loop_(client.session.loop()),
        timeout_(client.timeout),
        turn_(turn),
        backoff_(loop_, 1ms, kLongestPause) {}

  // Whether it still gives way to another's pending version, whose release may be a moment away.
  bool yields() const { return loop_.now() < began_ + kPatienceWithPending; }

  bool is_first_attempt() const { return losses_ == 0; }
  // In a crowd a few losses are the rule.
  bool keeps_losing() const {
    return losses_ >= 2 && (!is_in_crowd() || loop_.now() > began_ + kPatienceInCrowd);
  }

  struct Steps {
    std::function<Result<void>()> attempt;
    std::function<bool(const Error&)> may_try_again;
    // Moves the drafts onto what their names have now, and gives the newest of those versions. Its error ends
    // the race.
    std::function<Result<uint64_t>(const Error&)> rebase;
  };
  // Blocks.
  Result<void> run(const Steps& steps) {
    for (uint64_t version = 0;; ++losses_) {
      Result<void> saved = steps.attempt();
      if (saved && turn_ != nullptr) turn_->note_win();
      if (saved || !steps.may_try_again(saved.error())) return saved;
      // The first loss may be to a save of long ago, and needs no pause.
      if (!is_first_attempt() || is_in_crowd()) WICK_TRY(pause(version));
      version = WICK_TRY(steps.rebase(saved.error()));
    }
  }

 private:
  static constexpr Duration kLongestPause = 1s;
  static constexpr Duration kPatienceWithPending = 1s;
  static constexpr Duration kPatienceInCrowd = 5s;
  static constexpr int kMostTimeouts = 20;

  bool is_in_crowd() const { return turn_ != nullptr && turn_->is_crowded(); }

  // While the name's version keeps changing the servers work, and this save's turn will come, so the timeout
  // starts again.
  Result<void> pause(uint64_t version) {
    const Instant now = loop_.now();
    if (std::exchange(version_, version) != version) changed_ = now;
    if (now > changed_ + timeout_ || now > began_ + kMostTimeouts * timeout_)
      return fail(Code::timeout, "other machines kept changing it");
    // Those that have waited longest try most often, or newcomers would keep beating them.
    Duration range = now > began_ + never_for_ever(timeout_) ? kLongestPause / 20 : backoff_.next();
    if (is_in_crowd()) range = turn_->note_loss(changed_ == now);
    // The pause is random over its whole range, so that racing writers do not collide again.
    loop_.sleep_for(Duration(loop_.random_below(range.count())));
    return {};
  }

  Loop& loop_;
  Duration timeout_;
  AppendQueues::Turn* turn_;
  Backoff backoff_;
  Instant began_ = loop_.now();
  Instant changed_ = began_;
  uint64_t version_ = 0;
  uint64_t losses_ = 0;
};

}  // namespace wick::mount
