// A client channel's one timer: it repeats requests, asks after a quiet server, and decides when that server
// is suspect and when it is gone.
#include <algorithm>

#include "kernel/client_channel.h"

namespace wick::kernel {
namespace {

// Then calls that may go elsewhere start looking. No group has a new leader sooner, and a busy server is
// often silent for a while: all its clients opening channels to its followers at once would only make that
// worse.
constexpr Duration kSuspectAfter = 150ms;
// Then calls that may not go elsewhere end as `outcome_unknown`.
constexpr Duration kGoneAfter = 5s;
// The same, when hints that the server has forgotten the channel are all that comes back.
constexpr Duration kDisownedAfter = 500ms;
constexpr Duration kShortestProbeGap = 2ms;
constexpr Duration kLongestProbeGap = 200ms;
// A longer gap between two probes was this end's doing: nobody wanted the channel.
constexpr Duration kMostSilenceAtOnce = 300ms;
constexpr Duration kPokeLasts = 300ms;
// Soon enough that a waiting call is ready to move by the time a group has a new leader.
constexpr Duration kEarlyKeepAlive = 300ms;
constexpr Duration kKeepAlive = 800ms;

}  // namespace

void ClientChannel::poke() {
  if (closed_) return;
  const Instant time = now();
  wanted_until_ = time + kPokeLasts;
  change_awaited_ = true;
  if (!awaiting_answer_) return probe(time);
  if (!suspect_) next_probe_ = std::min(next_probe_, time + probe_gap(time));
  if (timer_at_ == kNever) silence_counted_to_ = time;
  wake_by(next_probe_);
}

void ClientChannel::on_hint(PacketType type, uint8_t version) {
  if (!awaiting_answer_ || closed_ || (type == PacketType::no_such_channel) == (greeting_ != nullptr)) return;
  if (type == PacketType::other_version) other_version_ = version;
  if (type == PacketType::no_such_channel && !std::exchange(disowned_, true)) on_change_();
  become_suspect();
}

void ClientChannel::on_packet(bool answers) {
  if (!answers || closed_) return;
  last_answer_ = last_heard();
  awaiting_answer_ = disowned_ = false;
  silence_ = {};
  other_version_.reset();
  on_answer(last_answer_);
  if (suspect_) wake_by(last_answer_);
  if (suspect_ || change_awaited_) {
    suspect_ = change_awaited_ = false;
    on_change_();
  }
}

void ClientChannel::expect_answer(Instant due) {
  if (awaiting_answer_) return;
  awaiting_answer_ = true;
  silence_counted_to_ = due;
  next_probe_ = due + probe_gap(due);
  wake_by(next_probe_);
}

void ClientChannel::wake_by(Instant when) {
  if (when < timer_at_) timer_.start(timer_at_ = when);
}

void ClientChannel::on_timer() {
  const Instant time = now();
  // The time by which the timer is late was this process's own, and the answer may be waiting in the socket.
  const Instant due = std::exchange(timer_at_, kNever);
  if (awaiting_answer_) count_silence(due, time);
  if (closed_ || (!has_attempts() && time >= wanted_until_)) return;

  // One probe speaks for all the requests that a suspect server has not answered.
  if (!suspect_) {
    resend_overdue(time);
    release(time);
  }
  if (!awaiting_answer_ && !has_attempts()) return;
  const Instant probe_at = awaiting_answer_ ? next_probe_ : keep_alive_at();
  if (probe_at <= time) return probe(time);
  wake_by(probe_at);
}

void ClientChannel::count_silence(Instant until, Instant now) {
  if (now < silence_counted_to_) return;
  silence_ += std::clamp<Duration>(until - std::exchange(silence_counted_to_, now), 0ns, kMostSilenceAtOnce);
  if (silence_ >= (disowned_ ? kDisownedAfter : kGoneAfter)) return close();
  const Duration patience = std::max(kSuspectAfter, 2 * retry_time(now));
  if (silence_ >= patience) return become_suspect();
  if (has_attempts() || now < wanted_until_) wake_by(now + patience - silence_);
}

void ClientChannel::probe(Instant now) {
  if (greeting_) {
    host().send(peer(), greeting_->hello());
  } else {
    Writer out = add_frame(1);
    write_type(out, FrameType::ping);
  }
  expect_answer(now);
  next_probe_ = now + jittered(host().loop(), probe_gap(now));
  wake_by(next_probe_);
}

Duration ClientChannel::probe_gap(Instant now) const {
  // Requests that are being repeated are probes already.
  const Duration least = unanswered_.empty() ? kShortestProbeGap : kSuspectAfter / 3;
  const Duration backed_off = greeting_ ? silence_ * 2 : silence_;
  return std::min(std::max({least, backed_off, retry_time(now)}), kLongestProbeGap);
}

Instant ClientChannel::keep_alive_at() const {
  const Instant from = std::max(last_answer_, last_begun_);
  if (eager_attempts_ > 0)
    return from + (from - last_begun_ < kEarlyKeepAlive ? kEarlyKeepAlive : kKeepAlive);
  Duration gap = idle_life_ / 4;
  for (const Slot& slot : slots_) {
    if (slot.attempt != nullptr) gap = std::min(gap, *slot.attempt->keep_alive_);
  }
  return from + std::max(gap, kEarlyKeepAlive);
}

void ClientChannel::become_suspect() {
  if (!std::exchange(suspect_, true)) on_change_();
}

void ClientChannel::close() {
  closed_ = suspect_ = true;
  for (const Slot& slot : slots_) {
    if (slot.attempt != nullptr) finish_unanswered(*slot.attempt);
  }
  while (has_held()) finish_unanswered(held_.empty() ? hurried_.front() : held_.front());
  on_change_();
}

}  // namespace wick::kernel
