#include "kernel/link/link_window.h"

#include <algorithm>
#include <cmath>

#include "kernel/timing.h"

namespace wick::kernel {
namespace {

constexpr Duration kQueueAllowance = 1500us;
// A loose window aims at three of the path's round trips and this. A receipt is late after two and half of
// this, which is more than any channel's own window aims at.
constexpr Duration kLooseAllowance = 20ms;
// Receivers whose paths differ by less than this count as equally far.
constexpr Duration kSameDistance = 8ms;
constexpr int64_t kSmallestLoose = 2 * kMaxBurstBytes;
// A loose window knows no path's own loss, which is never as much as this.
constexpr double kLeastOfASoundBurst = 2.0 / 3;
// Channels' own windows have had this long to end a queue.
constexpr Duration kLastingTrouble = 300ms;
constexpr Duration kTroubleForgotten = 1s;
constexpr Duration kTroubleOver = 100ms;
// A queue that is this much too long is no stall of the moment.
constexpr Duration kPlainQueue = 40ms;
constexpr int64_t kSmallestWindow = 16 << 10;
// Tracers in a window: while the link is full, and while they only watch for that.
constexpr int64_t kTracersWhenFull = 16;
constexpr int64_t kTracersOtherwise = 4;
constexpr int64_t kWorthATracer = 8 << 10;
// A window that was too small and met no queue grows by at least this part.
constexpr int64_t kLeastGrowth = 32;
constexpr size_t kLeastSamples = 4;
constexpr size_t kMostSamples = 64;
constexpr unsigned kTracersInDrain = 8;
// A drain costs about half a round trip of the link's time.
constexpr int kRoundsBetweenDrains = 192;
constexpr int kRoundsBeforeSecondOpinion = 3;
// If shrinking for so many rounds has not ended the delay, the path may have got longer.
constexpr unsigned kMostSlowRounds = 6;
constexpr double kDrainsRemembered = 6;
// Loss is judged for so many tracers at once, when so many later ones have been sent and the last is back.
constexpr uint32_t kJudgedTogether = 48;
constexpr uint32_t kStragglers = 32;
// At a loss of 30% each way, no receipt vouches for about this share of the traced bursts.
constexpr double kMostOwnLoss = 0.68;
constexpr double kLossThatADrainMisses = 0.06;
constexpr double kFirstCeilingStep = 1.0 / 256;
constexpr Duration kPaceSlack = 100us;
constexpr double kMostWindowsAwaited = 4;
constexpr Duration kLongestTryGap = 100ms;

int64_t scaled(int64_t bytes, double factor) {
  return static_cast<int64_t>(static_cast<double>(bytes) * factor);
}

double ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }

bool is_far_longer(Duration round_trip, Duration path) {
  return round_trip >= 2 * path + kLooseAllowance / 2;
}

}  // namespace

// The drain begins at once, so that the queue which others have left is not taken for distance.
void LinkWindow::tighten() {
  if (std::exchange(is_tight_, true)) return;
  window_ = std::min(window_, limit_);
  samples_.clear();
  round_ends_at_ = sent_;
  round_began_with_ = newest_returned_;
  judged_ = next_serial_;
  is_starting_ = true;
  begin_drain();
  if (!empty_round_trips_) limit_ = std::min(window_ / 2, kFirstDrain);
}

void LinkWindow::loosen() {
  if (!std::exchange(is_tight_, false)) return;
  drain_ = Drain::over;
  drain_samples_.clear();
  trouble_.reset();
  held_in_round_ = held_in_last_round_ = false;
  const double slack = ratio(3 * empty_at(path_) + kLooseAllowance, empty_at(path_) + kQueueAllowance);
  limit_ = std::min(scaled(window_, slack), kLargestWindow);
}

void LinkWindow::on_full(int64_t bytes, Duration time, Duration path) {
  if (!empty_round_trips_) empty_round_trip_ = empty_path_ = path;
  window_ = std::clamp(scaled(bytes, ratio(empty_at(path) + kQueueAllowance, time)), kSmallestWindow,
                       std::max(limit_, kSmallestWindow));
  path_ = path;
  aims_ = {};
  tighten();
}

void LinkWindow::keep_under(int64_t bytes) {
  window_ = std::min(window_, std::max(bytes, 2 * kSmallestWindow));
  limit_ = std::min(limit_, window_);
}

void LinkWindow::age() {
  if (sent_ - std::exchange(aged_at_, sent_) >= limit_ || is_tight_) return;
  limit_ = std::min(limit_, kFirstLoose);
  // What followed the last tracer was too little for one of its own, and has left by now.
  if (confirmed_ >= traced_) confirmed_ = traced_ = sent_;
}

int64_t LinkWindow::room(Instant now) const {
  if (now < paced_until_) return 0;
  return now >= next_try() ? limit_ : limit_ - load();
}

Instant LinkWindow::next_room() const {
  return load() < limit_ ? paced_until_ : std::max(paced_until_, next_try());
}

Instant LinkWindow::next_try() const {
  // On a slow link, one burst can be several windows.
  const double windows =
      is_tight_ ? std::clamp(static_cast<double>(load()) / window_, 1.0, kMostWindowsAwaited) : 1;
  const Duration first = std::chrono::duration_cast<Duration>(round_trip_ * windows) + kQueueAllowance;
  return last_progress_ + doubled(first, tries_ / 2, std::max(first, kLongestTryGap));
}

Duration LinkWindow::time_for(int64_t bytes) const {
  return std::chrono::duration_cast<Duration>(round_trip_ * (static_cast<double>(bytes) / window_));
}

// A burst that overflows a short queue takes the tracer behind it along, so a try has one in front too.
std::optional<uint32_t> LinkWindow::before_burst(ChannelId channel, Instant now) {
  if (load() < limit_ || now < next_try()) return std::nullopt;
  ++tries_;
  last_progress_ = now;
  return trace(channel, false, now);
}

std::optional<uint32_t> LinkWindow::on_sent(ChannelId channel, size_t bytes, Instant now) {
  const bool had_room = load() < limit_;
  if (had_room) last_progress_ = now;
  sent_ += static_cast<int64_t>(bytes);
  if (is_tight_ && ceiling_ < kLargestWindow && ceiling_ < 2 * window_)
    paced_until_ = std::max(paced_until_, now - kPaceSlack) + time_for(static_cast<int64_t>(bytes)) * 3 / 4;
  const bool is_full = is_tight_ && (held_in_round_ || held_in_last_round_);
  const int64_t gap = std::min(limit_ / kTracersOtherwise,
                               is_full ? std::max(limit_ / kTracersWhenFull, kWorthATracer) : limit_);
  if (sent_ - traced_ < gap) return std::nullopt;
  return trace(channel, drain_ == Drain::sending && had_room, now);
}

std::optional<uint32_t> LinkWindow::probe(ChannelId channel, Duration path, Instant now) {
  if (is_tight_ && !is_far_longer(round_trip_, path)) return std::nullopt;
  const int64_t traced = traced_;
  const uint32_t serial = trace(channel, false, now);
  traced_ = traced;
  tracer(serial).is_probe = true;
  return serial;
}

void LinkWindow::on_untraced(size_t bytes) {
  sent_ += static_cast<int64_t>(bytes);
  confirmed_ = std::max(confirmed_, sent_ - static_cast<int64_t>(kLargestOpening));
  traced_ = std::max(traced_, confirmed_);
  untraced_to_ = sent_;
}

Duration LinkWindow::empty_at(Duration path) const {
  if (std::chrono::abs(path - empty_path_) < kSameDistance) return empty_round_trip_;
  return path + std::max<Duration>(empty_round_trip_ - empty_path_, 0ns);
}

bool LinkWindow::is_late(Duration round_trip, Duration path) const {
  return is_far_longer(round_trip - std::max<Duration>(empty_at(path) - path, 0ns), path);
}

// Nothing overtakes in one queue. So if a quick probe has, the delay was at another receiver's end.
void LinkWindow::on_probed(const Sample& sample, const Tracer& before) {
  if (before.has_returned || !is_far_longer(round_trip_, sample.path) ||
      sample.round_trip > 2 * sample.path + kQueueAllowance)
    return;
  round_trip_ = empty_round_trip_ = sample.round_trip;
  path_ = empty_path_ = sample.path;
  empty_round_trips_.reset();
  trouble_.reset();
  ceiling_ = kLargestWindow;
  loosen();
}

uint32_t LinkWindow::trace(ChannelId channel, bool is_of_drain, Instant now) {
  traced_ = sent_;
  tracers_.resize(kRemembered);
  tracer(next_serial_) = {channel, sent_, load(), now, is_of_drain};
  if (is_of_drain && ++drain_tracers_ == kTracersInDrain) {
    drain_ = Drain::awaited;
    drained_at_ = sent_;
  }
  return next_serial_++;
}

void LinkWindow::on_receipt(const Receipt& receipt, Instant now) {
  const auto& [channel, serial, waited, path, arrived] = receipt;
  if (tracers_.empty() || next_serial_ - 1 - serial >= kRemembered) return;
  Tracer& returned = tracer(serial);
  if (returned.channel != channel || std::exchange(returned.has_returned, true)) return;
  const Sample sample{std::max<Duration>(now - returned.sent_at - waited, 1us), returned.load, arrived, path};
  returned.arrived = arrived;
  if (returned.is_probe) on_probed(sample, tracer(serial - 1));
  if (returned.is_of_drain && drain_ != Drain::over && drain_samples_.size() < kTracersInDrain)
    drain_samples_.push_back(sample);
  if (is_tight_ && !returned.is_probe && samples_.size() < kMostSamples) samples_.push_back(sample);
  if (returned.position <= confirmed_) return;

  const int64_t left = returned.position - std::exchange(confirmed_, returned.position);
  last_progress_ = now;
  tries_ = 0;
  newest_returned_ = serial;
  if (!is_tight_) return watch(sample, returned.is_probe, left, now);
  judge_loss(serial);
  if (confirmed_ > round_ends_at_ && samples_.size() >= kLeastSamples) end_round();
  // A rise is spread over the round, since all of it at once would be a burst.
  limit_ = std::min(window_, limit_ + (drain_ == Drain::sending ? 0 : left));
}

void LinkWindow::watch(const Sample& sample, bool is_probe, int64_t left, Instant now) {
  const Duration path = sample.path;
  round_trip_ = sample.round_trip;
  const Duration took = std::max<Duration>(now - std::exchange(watched_at_, now), 1us);
  if (took > kTroubleForgotten) trouble_.reset();
  if (!is_late(sample.round_trip, path) && sample.arrived > kLeastOfASoundBurst) {
    if (is_probe) return;  // It follows no burst, and so says nothing of loss.
    if (trouble_ && now > trouble_->last + kTroubleOver) trouble_.reset();
    // A lone channel's bytes may have left long before they were traced.
    if (confirmed_ - sample.load >= untraced_to_)
      limit_ = std::clamp(2 * sample.load, limit_, kLargestWindow);
    return;
  }
  if (!trouble_) return void(trouble_ = {.since = now, .last = now, .path = path});
  // A channel that opened during the queue takes it for distance.
  trouble_->path = std::min(trouble_->path, path);
  trouble_->last = now;
  const int64_t carried = scaled(left, sample.arrived);
  if (now > trouble_->since + kLastingTrouble) return on_full(carried, took, trouble_->path);
  limit_ = std::min(
      limit_, std::max(scaled(carried, ratio(3 * trouble_->path + kLooseAllowance, took)), kSmallestLoose));
}

double LinkWindow::sum_arrived(const std::vector<Sample>& samples) {
  double sum = 0;
  for (const Sample& sample : samples) sum += sample.arrived;
  return sum;
}

LinkWindow::Sample LinkWindow::lower_quartile(std::vector<Sample> samples) {
  const Duration nearest = std::ranges::min(samples, {}, &Sample::path).path;
  // A channel that opened during a queue seems far, but its tracers are no later than the others'.
  const Duration soonest = std::ranges::min(samples, {}, &Sample::round_trip).round_trip;
  std::erase_if(samples,
                [&](const Sample& each) { return each.path >= std::max(nearest, soonest) + kSameDistance; });
  std::ranges::sort(samples, {}, &Sample::round_trip);
  Sample quartile = samples[samples.size() / 4];
  quartile.path = nearest;
  return quartile;
}

void LinkWindow::end_round() {
  const auto [latest, load, arrived, path] = lower_quartile(samples_);
  round_trip_ = latest;
  path_ = path;
  const uint32_t traced = newest_returned_ - std::exchange(round_began_with_, newest_returned_);
  returned_share_ += (std::min(1.0, sum_arrived(samples_) / traced) - returned_share_) / 2;
  if (drain_ == Drain::awaited && round_ends_at_ >= drained_at_) end_drain();
  if (drain_ == Drain::over) {
    const Duration target = empty_at(path) * 9 / 8 + kQueueAllowance;
    // What a full queue has dropped met no delay, but was not carried either.
    const double carried = latest < target ? std::min(1.0, returned_share_ / (1 - own_loss_)) : 1;
    int64_t aim = scaled(load, carried * ratio(target, latest));
    if (latest < target) {
      aim = held_in_round_ ? std::clamp(aim, window_ + window_ / kLeastGrowth, 2 * window_) : window_;
    } else {
      aim = std::min(aim, window_);
    }
    // On a long path the aim is only an eighth more each round, so it doubles until it meets a queue.
    is_starting_ &= empty_at(path) > kSameDistance;
    const bool was_starting = is_starting_;
    is_starting_ &= latest < (empty_at(path) + target) / 2;
    if (is_starting_ && held_in_round_) aim = std::max(aim, 2 * std::min(load, window_));
    if (latest > 2 * target + kPlainQueue || was_starting != is_starting_) aims_ = {};
    aims_[rounds_++ % aims_.size()] = aim;
    const int64_t best = std::ranges::max(aims_);
    slow_rounds_ = best < window_ && latest > target * 5 / 4 ? slow_rounds_ + 1 : 0;
    window_ = best < window_ ? (window_ + best) / 2 : std::max(window_, aim);
    window_ = std::max(std::min(window_, ceiling_), kSmallestWindow);
    if (--rounds_until_drain_ <= 0 || slow_rounds_ >= kMostSlowRounds) begin_drain();
  }
  samples_.clear();
  held_in_last_round_ = std::exchange(held_in_round_, false);
  round_ends_at_ = sent_;
}

void LinkWindow::begin_drain() {
  drain_ = Drain::sending;
  drain_tracers_ = slow_rounds_ = 0;
  limit_ = std::max(scaled(window_ / 2, returned_share_ * std::min(1.0, ratio(empty_at(path_), round_trip_))),
                    int64_t{1});
}

void LinkWindow::end_drain() {
  drain_ = Drain::over;
  drains_ = std::min(drains_ + 1, kDrainsRemembered);
  own_loss_ += (1 - sum_arrived(drain_samples_) / kTracersInDrain - own_loss_) / drains_;
  own_loss_ = std::min(own_loss_, kMostOwnLoss);
  rounds_until_drain_ = kRoundsBeforeSecondOpinion;
  if (drain_samples_.empty()) return;
  const auto [measured, load, arrived, path] = lower_quartile(std::exchange(drain_samples_, {}));
  if (std::chrono::abs(path - std::exchange(empty_path_, path)) >= kSameDistance) empty_round_trips_.reset();
  is_second_opinion_ = !is_second_opinion_ && std::chrono::abs(measured - empty_round_trip_) >
                                                  empty_round_trip_ / 8 + kQueueAllowance / 4;
  if (!is_second_opinion_) rounds_until_drain_ = kRoundsBetweenDrains;
  const std::array before = empty_round_trips_.value_or(std::array{measured, measured, measured});
  std::array latest = empty_round_trips_.emplace(std::array{measured, before[0], before[1]});
  std::ranges::sort(latest);
  empty_round_trip_ = std::min(latest[1], measured);
}

void LinkWindow::judge_loss(uint32_t returned) {
  if (next_serial_ - judged_ > kRemembered) judged_ = next_serial_ - kRemembered;
  if (static_cast<int32_t>(returned - judged_) < static_cast<int32_t>(kJudgedTogether + kStragglers)) return;
  double loss = 0;
  int64_t load = 0;
  for (uint32_t count = 0; count < kJudgedTogether; ++count, ++judged_) {
    loss += (1 - tracer(judged_).arrived) / kJudgedTogether;
    load = std::max(load, tracer(judged_).load);
  }
  // Both figures are from small samples.
  const double own = std::max(own_loss_, kLossThatADrainMisses / std::max(drains_, 1.0));
  const double by_chance = own + 0.05 + 4 * std::sqrt(own * (1 - own) / kJudgedTogether);
  if (loss <= by_chance) {
    ceiling_step_ = std::min(2 * ceiling_step_, 1.0);
    ceiling_ = std::min(scaled(ceiling_, 1 + ceiling_step_), kLargestWindow);
    return;
  }
  // Tracers follow bursts, and so are dropped more often than other packets.
  const double factor = std::clamp(std::sqrt((1 - loss) / (1 - own_loss_)), 0.5, 0.95);
  window_ = ceiling_ = std::max(scaled(std::min(window_, load), factor), kSmallestWindow);
  judged_ = next_serial_;
  is_starting_ = false;
  // If the last cut did not help, the path's own loss may have risen.
  if (std::exchange(ceiling_step_, kFirstCeilingStep) == kFirstCeilingStep) {
    rounds_until_drain_ = 0;
    drains_ = std::min(drains_, 1.0);
  }
}

}  // namespace wick::kernel
