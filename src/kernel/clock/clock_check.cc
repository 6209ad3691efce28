#include "kernel/clock/clock_check.h"

#include "kernel/timing.h"
#include "platform/clock_stops.h"

namespace wick::kernel {
namespace {

constexpr size_t kMostWitnesses = 8;
constexpr Duration kFirstPingGap = 1ms;
constexpr Duration kLongestPingGap = 200ms;
// Clocks are rounded down at both ends.
constexpr Duration kRounding = 2us;
// Over a longer time, a clock that runs fast could hide a stop.
constexpr Duration kLongestForecast = 250ms;

}  // namespace

ClockCheck::ClockCheck(Loop& loop, std::function<void(const Port&)> ping)
    : loop_(loop), ping_(std::move(ping)), verified_(loop), next_ping_(loop, [this] { ask(); }) {}

void ClockCheck::rely(Instant asked, Instant until) {
  if (asked >= relied_until_) {
    verified_to_ = std::max(verified_to_, asked);
    relied_since_ = loop_.now();
  }
  relied_until_ = std::max(relied_until_, until);
  longest_lease_ = std::max(longest_lease_, until - asked);
  publish();
}

void ClockCheck::publish() {
  settled_to_.store(verified_to_ >= relied_until_ ? kNever : verified_to_, std::memory_order_release);
}

void ClockCheck::add_witness(const Port& witness) {
  std::erase(witnesses_, witness);
  witnesses_.insert(witnesses_.begin(), witness);
  if (witnesses_.size() > kMostWitnesses) witnesses_.pop_back();
}

void ClockCheck::compare(ServerClock& clock, const Timestamps& packet, bool independent, Instant now) {
  const Duration slowed_by = ClockStops::of(loop_).slowed_by(now);
  // Every channel shows the same stop at its next packet, so only the first one reports it.
  if (const Duration lost = clock.lost(packet, now, slowed_by);
      lost > 0ns && ClockStops::of(loop_).ran_since(clock.compared_at())) {
    ++loop_.counter("kernel_clock_stops_total");
    ClockStops::of(loop_).report({lost, relied_until_ > clock.compared_at()}, now);
  }
  // After a long quiet, a channel's margin would hide a stop that the witnesses can show.
  if (clock.compared_at() + longest_lease_ < verified_to_) clock.begin_again(now);
  const bool is_witness = knew_before(clock, now);
  clock.note(packet, now, slowed_by);
  if (!packet.echo || !independent || !is_witness) return;
  verified_to_ =
      std::max(verified_to_, std::min(now, now - between(*packet.echo, reading_at(now)) + kRounding));
  publish();
  if (!next_ping_.running()) return;
  verified_.notify_all();
  if (covers(wanted_to_)) next_ping_.stop();
}

bool ClockCheck::knew_before(const ServerClock& clock, Instant now) const {
  return clock.first_compared_at() <= std::max({relied_since_, verified_to_, now - longest_lease_});
}

std::optional<ClockReading> ClockCheck::forecast(const ServerClock& clock) const {
  const Instant now = loop_.now();
  if (!knew_before(clock, now) || now > clock.compared_at() + kLongestForecast) return std::nullopt;
  return clock.latest_on_arrival(now);
}

void ClockCheck::begin(Instant time) { ask_until(time, std::min(relied_until_, time + longest_lease_)); }

void ClockCheck::settle(Instant time) { await(time, std::min(relied_until_, time + longest_lease_)); }

bool ClockCheck::verify(Instant deadline) { return await(loop_.now(), deadline); }

bool ClockCheck::await(Instant time, Instant deadline) {
  if (covers(time)) return true;
  ask_until(time, deadline);
  return verified_.wait_for([&] { return covers(time); }, deadline);
}

void ClockCheck::ask_until(Instant time, Instant deadline) {
  if (covers(time) || deadline <= loop_.now()) return;
  wanted_to_ = std::max(wanted_to_, time);
  asking_until_ = std::max(asking_until_, deadline);
  if (next_ping_.running()) return;
  pings_ = 0;
  next_ping_.start_when_idle();
}

void ClockCheck::ask() {
  const Instant now = loop_.now();
  if (covers(wanted_to_) || now >= asking_until_ || witnesses_.empty()) return verified_.notify_all();
  next_ping_.start(now + doubled(kFirstPingGap, pings_ / witnesses_.size(), kLongestPingGap));
  ping_(witnesses_[pings_++ % witnesses_.size()]);
}

}  // namespace wick::kernel
