// When a client channel's small requests go, and go again. To a server that keeps up, at once. To one that is
// behind or silent, only as fast as it answers; the rest are held here, where giving one up costs nothing and
// is a definite error.
#include <algorithm>

#include "kernel/client_channel.h"

namespace wick::kernel {
namespace {

constexpr Duration kLongestRetryGap = 200ms;
constexpr Duration kQueueMemory = 200ms;
constexpr Duration kLongQueue = 5ms;
constexpr Duration kLongestHold = 40ms;
// For the queue at the server, and the way there and back.
constexpr Duration kTimeNeeded = 150ms;
// Without budget a request is still repeated, but too seldom to add to an overload.
constexpr Duration kUnbudgetedRetryGap = 10ms;
// More rounds of resends than this that draw nothing at all have more likely met a queue than loss. Then the
// whole channel backs off, twice as steeply, and holds new calls.
constexpr unsigned kRoundsOfLoss = 2;

}  // namespace

void ClientChannel::begin(Attempt& attempt, Instant now) {
  ++attempts_;
  if (!attempt.keep_alive_) ++eager_attempts_;
  last_begun_ = now;
  if (!has_held()) throttle_.on_drained(now);
  // Bulk has a window of its own.
  const bool may_go = attempt.request_.size() > kMaxWholeMessage
                          ? has_free_slot()
                          : !has_held() && has_room() && now >= opens_at();
  if (may_go) return launch(attempt, now);
  ++host().counters().calls_held;
  held_.push_back(attempt);
  release_soon();
}

bool ClientChannel::has_room() const {
  const bool keeps_up = in_flight_ < throttle_.window() && unheard_rounds_ <= kRoundsOfLoss;
  return has_free_slot() && (keeps_up || host().favours(peer()));
}

Instant ClientChannel::opens_at() const { return std::max(hold_until_, throttle_.paused_until()); }

// Not at once, so that the calls which one packet makes room for share the next.
void ClientChannel::release_soon() {
  if (has_held() && (has_room() || timer_at_ == kNever)) wake_by(std::max(opens_at(), now()));
}

// Calls go in order, except that one which would probably miss its deadline, and so waste the server's work,
// gives way.
void ClientChannel::release(Instant now) {
  if (now < opens_at()) return release_soon();
  size_t launched = 0;
  while (has_held() && (has_room() || (launched % throttle_.sharing() != 0 && has_free_slot()))) {
    Attempt& next = held_.empty() ? hurried_.back() : held_.front();
    const bool gives_way = !held_.empty() && next.deadline_ < now + kTimeNeeded;
    next.unlink();
    if (gives_way) {
      hurried_.push_back(next);
    } else {
      launch(next, now);
      ++launched;
    }
  }
}

void ClientChannel::launch(Attempt& attempt, Instant now) {
  take_slot(attempt);
  attempt.launched_at_ = now;
  if (attempt.request_.size() > kMaxWholeMessage) {
    outflow().send(attempt.ticket_, attempt.request_);
    return expect_answer(now);
  }
  state_.budget.earn();
  unanswered_.push_back(attempt);
  ++in_flight_;
  transmit(attempt, now);
}

void ClientChannel::stop_asking(Attempt& attempt) {
  if (attempt.is_linked() && attempt.launched()) --in_flight_;
  attempt.unlink();
  release_soon();
}

void ClientChannel::transmit(Attempt& attempt, Instant now) {
  Writer out = add_message(attempt.ticket_, attempt.request_.size());
  attempt.request_.write(out);
  const Duration first = retry_time(now);
  attempt.sent_at_ = now;
  attempt.packet_ = gathering();
  // A server whose socket is backed up is short of time for packets, not for calls. So the next calls wait
  // and share one.
  const Duration queue = queue_on_path(now);
  hold_until_ =
      queue > kLongQueue && !host().favours(peer()) ? now + std::min(queue, kLongestHold) : Instant();
  if (attempt.retries_ == 0) {
    const Duration queueing = now - last_heard() < kQueueMemory ? queueing_ * 2 : 0ns;
    attempt.retry_at_ = now + std::max(first, queueing) + state_.service_times.allowance(attempt.operation_);
  } else {
    attempt.retry_at_ = now + backed_off(first, attempt.retries_);
  }
  wake_by(attempt.retry_at_);
  expect_answer(std::max(now, attempt.retry_at_ - first));
}

Duration ClientChannel::backed_off(Duration first, unsigned doublings) const {
  return jittered(host().loop(), doubled(first, doublings, std::max(first, kLongestRetryGap)));
}

void ClientChannel::resend_overdue(Instant now) {
  if (unanswered_.empty()) return;
  if (now < next_resend_) return wake_by(next_resend_);
  bool overdue = false;
  for (Attempt& attempt : unanswered_) {
    if (attempt.retry_at_ <= now) {
      overdue = true;
      retry(attempt, now);
    }
    wake_by(attempt.retry_at_);
  }
  if (overdue && ++unheard_rounds_ >= kRoundsOfLoss && !host().favours(peer())) {
    next_resend_ = now + backed_off(retry_time(now), 2 * unheard_rounds_ - 2);
  }
}

void ClientChannel::on_ack(const Ack& ack) {
  for (Attempt& attempt : unanswered_) {
    if (attempt.packet_ < ack.newest && !ack.has_passed(attempt.packet_) && !ack.covers(attempt.packet_))
      retry(attempt, last_heard());
  }
}

// Replies come mostly in order, so the lost packet held those that have been overtaken.
void ClientChannel::on_gap() {
  if (slots_.size() < kManyCalls) return;
  for (Attempt& attempt : unanswered_) {
    if (attempt.retries_ == 0 && attempt.packet_ <= answered_packet_) retry(attempt, last_heard());
  }
}

void ClientChannel::on_answer(Instant now) {
  unheard_rounds_ = 0;
  // The other replies may be just behind this one.
  if (now < next_resend_) wake_by(next_resend_ = std::min(next_resend_, now + retry_time(now)));
  release_soon();
}

void ClientChannel::retry(Attempt& attempt, Instant now) {
  if (!state_.budget.spend() && !may_retry_unbudgeted(attempt, now)) {
    ++host().counters().retries_deferred;
    attempt.retry_at_ = std::max(next_unbudgeted_, now + kUnbudgetedRetryGap / 2);
    return;
  }
  ++host().counters().retransmissions;
  ++attempt.retries_;
  transmit(attempt, now);
}

// The whole channel's overdue requests go together, and less and less often. A server that answers nothing at
// all is left to the channel's one probe.
bool ClientChannel::may_retry_unbudgeted(const Attempt& attempt, Instant now) {
  if (now - attempt.sent_at_ < kUnbudgetedRetryGap || silence_ >= 2 * kUnbudgetedRetryGap) return false;
  if (now >= next_unbudgeted_) {
    last_unbudgeted_ = now;
    next_unbudgeted_ =
        now + jittered(host().loop(), doubled(kUnbudgetedRetryGap, attempt.retries_ + 1, kLongestRetryGap));
  }
  return now == last_unbudgeted_;
}

}  // namespace wick::kernel
