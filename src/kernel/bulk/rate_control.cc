#include "kernel/bulk/rate_control.h"

#include <bit>
#include <utility>

namespace wick::kernel {
namespace {

// The queue that the window aims at, as a delay.
constexpr Duration kQueueAllowance = 600us;
// The allowed queue is at least this many times the jitter, since delay that varies from packet to packet is
// not a queue.
constexpr int kJitters = 3;
// The jitter is a mean over about this many samples.
constexpr int kJitterMemory = 32;
// The best delivery rate decays by this factor in each round.
constexpr double kRateMemory = 0.95;
// The window may grow by this factor in a round, whatever the delivery rate.
constexpr double kSureGrowth = 4.0 / 3;
// Each sender keeps this many chunks in the queue, which gives all senders the same rate.
constexpr double kOwnChunks = 2;
// A window below one chunk means that the pause between chunks is longer than a round trip.
constexpr double kSmallestWindow = 0.25;
constexpr double kLargestWindow = 8192;
// An *opening* is what an idle channel sends before its first acknowledgement: about a megabyte.
constexpr double kOpeningWindow = 912;
// The opening of a transfer is sent at about 10 Gbit/s.
constexpr Duration kOpeningSpacing = 1050ns;
// The first burst is short, so that the first acknowledgement comes soon even over a slow link.
constexpr size_t kFirstBurst = 8;
constexpr size_t kShortTransfer = 128;
// A round trip this long means a deep queue or a distant network. Neither has room for an opening at full
// speed.
constexpr Duration kFloodedRoundTrip = 30ms;
constexpr double kWindowAfterFlood = 8;
constexpr double kCautiousWindow = 16;
constexpr double kLeastAfterOpening = 128;
constexpr double kLeastWhileQueued = 64;
constexpr Duration kQueuedMemory = 500ms;
// A transfer that ends sooner than this would only be delayed by a drain.
constexpr Duration kTimeBeforeDrains = 20ms;
// A burst holds as many chunks as the pace allows in this time.
constexpr Duration kBurstTime = 500us;
// The time between drains starts at this, and doubles up to `kMostDoublings` times.
constexpr Duration kShortestDrainGap = 60ms;
constexpr unsigned kMostDoublings = 3;

double ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }

}  // namespace

Duration RateControl::spacing() const {
  if (opening_) return kOpeningSpacing;
  return std::chrono::duration_cast<Duration>(round_trip_ / (window_ < 1 ? window_ : 2 * window_));
}

size_t RateControl::burst(double unsent) const {
  if (opening_ && opening_size_ == 0 && !is_short(unsent)) return kFirstBurst;
  return std::max<int64_t>(1, kBurstTime / std::max(spacing(), 1ns));
}

bool RateControl::is_short(double chunks) const {
  return acked_since_idle_ && chunks <= static_cast<double>(std::min(kShortTransfer, window()));
}

void RateControl::on_delivered(uint64_t packet, double chunks) {
  if (packet < forgiven_below_) return;
  delivered_ += chunks;
  loss_ -= loss_ / kLossMemory;
}

void RateControl::on_lost(uint64_t packet, double chunks) {
  if (packet < forgiven_below_) return;
  lost_ += chunks;
  loss_ += (1 - loss_) / kLossMemory;
  if (packet < opening_ends_at_ && overflowing()) on_flooded();
}

void RateControl::on_sent(double chunks, uint64_t next_packet) {
  next_packet_ = next_packet;
  if (!opening_) return;
  opening_size_ += chunks;
  opening_ends_at_ = next_packet;
}

// Restarts with a small window. Losses among the packets already sent are ignored, since they say nothing
// about that window.
void RateControl::on_flooded() {
  flooded_ = true;
  opening_ = starting_ = false;
  window_ = kWindowAfterFlood;
  forgive();
}

void RateControl::forgive() {
  forgiven_below_ = round_ends_at_ = next_packet_;
  loss_ = delivered_ = lost_ = 0;
}

void RateControl::on_round_trip(Duration sample, Instant now, uint32_t server_clock) {
  sample = std::max<Duration>(sample, 1us);
  // A path can get longer, so a measurement lapses once later drains have had the chance to repeat it.
  if (now >= next_shortest_at_) {
    shortest_ = std::exchange(next_shortest_, sample);
    next_shortest_at_ = now + 2 * drain_gap(kMostDoublings);
  }
  shortest_ = std::min(shortest_, sample);
  next_shortest_ = std::min(next_shortest_, sample);
  shortest_since_idle_ = std::min(shortest_since_idle_, sample);
  if (!flooded_ && newest_acked_ < opening_ends_at_ && shortest_ > kFloodedRoundTrip) on_flooded();
  jitter_ += (std::chrono::abs(sample - latest_[0]) - jitter_) / kJitterMemory;
  latest_ = {sample, latest_[0], latest_[1]};
  drain_if_due(now, server_clock);
  // Samples just after a drain are left out, because a queue that the drain has emptied is no reason to grow.
  if (now >= refilled_at_) least_in_round_ = std::min(least_in_round_, sample);
}

Duration RateControl::drain_gap(unsigned drains) const {
  return std::max(kShortestDrainGap, 10 * round_trip_) * (1 << std::min(drains, kMostDoublings));
}

// The gaps are powers of two, so senders that choose different ones still coincide.
void RateControl::drain_if_due(Instant now, uint32_t server_clock) {
  const uint64_t period = std::bit_ceil(static_cast<uint64_t>(drain_gap(drains_) / 1us));
  const uint32_t previous = std::exchange(last_server_clock_, server_clock).value_or(server_clock);
  const Duration since_boundary = static_cast<int64_t>(server_clock % period) * 1us;
  if (previous / period != server_clock / period && since_boundary < 2 * round_trip_ &&
      now - busy_since_ > std::max(kTimeBeforeDrains, 3 * round_trip_)) {
    ++drains_;
    drained_at_ = now - since_boundary + 2 * round_trip_;
    refilled_at_ = drained_at_ + round_trip_;
  }
  draining_ = now < drained_at_ && !is_queued(now);
}

void RateControl::on_ack(uint64_t newest_acked, uint64_t next_packet, Instant now) {
  newest_acked_ = std::max(newest_acked_, newest_acked);
  if (newest_acked < opening_resumed_at_) return;
  acked_since_idle_ = true;
  if (std::exchange(opening_, false))
    window_ = std::clamp(2 * opening_size_, kLeastAfterOpening, kOpeningWindow);
  if (newest_acked < round_ends_at_ || delivered_ == 0 || least_in_round_ == Duration::max()) return;
  const Duration least = std::exchange(least_in_round_, Duration::max());
  round_trip_ = std::min(least, std::exchange(least_in_last_round_, least));
  const double arrived = delivered_ / (delivered_ + lost_);
  // A path that got longer while the channel was idle must not pass for a queue.
  const Duration path = std::max(shortest_, shortest_since_idle_);
  const Duration allowed = path / 4 + std::max(kQueueAllowance, kJitters * jitter_);
  starting_ = starting_ && std::ranges::min(latest_) - path < allowed / 8;
  double room = starting_ ? 2 : ratio(path + allowed, least);
  // A round's least delay is usually its first sample, which was taken before the last growth had any effect.
  if (room > 1 && !starting_) room = std::max(1.0, ratio(path + allowed, std::ranges::min(latest_)));
  const double gain = arrived * std::min(room, overflowing() ? 1.0 : 2.0);
  const double aim = window_ * gain + (overflowing() ? 0 : std::min(kOwnChunks, window_));
  // The window goes only halfway down to its aim, because the delay shows a change only a round later.
  if (aim < window_) window_ = std::max((window_ + aim) / 2, kSmallestWindow);
  // Growth is limited by what the path has lately delivered, because a queue may be empty only since the
  // sender paused.
  const Duration took = std::max<Duration>(now - std::exchange(round_began_, now), least);
  best_rate_ = std::max(kRateMemory * best_rate_, (delivered_ + lost_) / ratio(took, 1ms));
  const double useful =
      starting_ ? kLargestWindow
                : std::max(kSureGrowth * window_, best_rate_ * ratio(path + allowed, 1ms)) + kOwnChunks;
  if (aim > window_ && window_was_full_) window_ = std::min({aim, useful, kLargestWindow});
  if (is_queued(now)) window_ = std::max(window_, kLeastWhileQueued);

  round_ends_at_ = next_packet;
  delivered_ = lost_ = 0;
  window_was_full_ = false;
}

void RateControl::on_silence() { window_ = std::max(window_ / 2, kSmallestWindow); }

void RateControl::shrink(double factor) {
  opening_ = starting_ = window_was_full_ = false;
  window_ = std::max(window_ * factor, 1.0);
  forgive();
}

void RateControl::on_queued(Instant now) {
  queued_until_ = now + kQueuedMemory;
  window_ = std::max(window_, kLeastWhileQueued);
  draining_ = false;
}

void RateControl::on_busy(Instant now) {
  busy_since_ = now;
  draining_ = false;
  drained_at_ = {};
  // If the last opening was too short to fill the path, the next transfer gets one too.
  if (starting_ && opening_size_ > 0 && window_ < kOpeningWindow) {
    opening_ = true;
    opening_size_ = 0;
    window_ = kOpeningWindow;
  }
}

void RateControl::resume_opening(uint64_t next_packet) {
  if (!starting_ || flooded_) return;
  opening_ = true;
  opening_resumed_at_ = next_packet;
  window_ = std::max(window_, kOpeningWindow);
}

void RateControl::on_idle() {
  acked_since_idle_ = false;
  shortest_since_idle_ = Duration::max();
  opening_ = !std::exchange(flooded_, false);
  window_ = opening_ ? kOpeningWindow : std::clamp(window_, kCautiousWindow, kLeastAfterOpening);
  opening_size_ = 0;
  round_ends_at_ = 0;
  delivered_ = lost_ = 0;
  least_in_round_ = Duration::max();
  round_trip_ = least_in_last_round_ = {};
  starting_ = true;
  draining_ = false;
  drained_at_ = refilled_at_ = {};
  drains_ = 0;
}

}  // namespace wick::kernel
