// How long to wait before sending again, and whether sending again is affordable.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "wick/kernel.h"

namespace wick::kernel {

// Somewhere from three quarters to five quarters of `time`, so that clients drift apart.
inline Duration jittered(Loop& loop, Duration time) {
  return time * 3 / 4 + Duration(loop.random_below(time.count() / 2 + 1));
}

inline Duration doubled(Duration first, unsigned times, Duration limit) {
  return std::min(first * (int64_t{1} << std::min(times, 16U)), limit);
}

// A smoothed mean and deviation, with the gains of RFC 6298.
class Estimate {
 public:
  void add(Duration sample) {
    if (!known_) {
      mean_ = sample;
      deviation_ = sample / 16;
      known_ = true;
      return;
    }
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
  }

  Duration mean() const { return mean_; }
  Duration deviation() const { return deviation_; }

 private:
  Duration mean_{};
  Duration deviation_{};
  bool known_ = false;
};

// The retry timer of one channel. Slow round trips come from passing load, so they count only while they are
// recent: a channel that was last used during a burst must still repair its next loss quickly.
class RoundTrip {
 public:
  // Returns the sample after clamping it. The clamp keeps one pause of either end from slowing the repair of
  // losses for long.
  Duration add(Duration sample, Instant now) {
    sample = std::clamp<Duration>(sample, 0us, std::max<Duration>(4 * retry_time(sampled_at_), 50ms));
    const bool burst_is_over = sample <= calm_margin() + shortest_ && 4 * sample < estimate_.mean();
    if (burst_is_over || now - sampled_at_ > 4 * kLongestHalfLife) estimate_ = {};
    estimate_.add(sample);
    // The shortest creeps up, in case the path has got longer.
    shortest_ = samples_ == 0 ? sample : std::min(sample, shortest_ + shortest_ / 64 + 1us);
    if (samples_ == 0 || now >= path_lapses_) {
      path_ = std::min(sample, std::exchange(next_path_, sample));
      path_lapses_ = now + kPathMemory;
    }
    path_ = std::min(path_, sample);
    next_path_ = std::min(next_path_, sample);
    samples_ = std::min(samples_ + 1, kEnoughSamples);
    sampled_at_ = now;
    lasting_ = std::min(sample, std::exchange(last_, sample));
    return sample;
  }

  // The queue that the last two packets met on the way, if that was just now.
  Duration queue(Instant now) const {
    return now - sampled_at_ < 2 * kLongestHalfLife ? lasting_ - shortest_ : 0ns;
  }

  // After this long without an answer, a packet is taken for lost.
  Duration retry_time(Instant now) const {
    if (samples_ == 0) return guess_;
    const Duration measured = estimate_.mean() + std::max(4 * estimate_.deviation(), kLeastMargin);
    Duration calm = std::min(measured, shortest_ + calm_margin());
    if (samples_ < kEnoughSamples) calm = std::min(calm, kMostGuessed);
    // A queue takes about its own length to drain.
    const Duration half_life = std::clamp(estimate_.mean(), kShortestHalfLife, kLongestHalfLife);
    const int64_t halvings = std::clamp<int64_t>((now - sampled_at_) / half_life, 0, 32);
    return calm + std::min((measured - calm) / (int64_t{1} << halvings), kMostForQueue);
  }

  // Sets the retry time to use until the first sample, from what the kernel's other channels have measured.
  void guess(Duration round_trip) {
    guess_ = std::min(round_trip * 5 / 4 + kLeastMargin + kKeyExchange, kMostGuessed);
  }
  Duration shortest() const { return shortest_; }
  // The shortest of the last seconds. It does not creep, and so does not follow a queue.
  Duration path() const { return path_; }
  // A few samples may all be from a burst.
  Duration surely_needed() const {
    return samples_ < kEnoughSamples ? std::min(shortest_, kMostGuessed) : shortest_;
  }
  Duration last_delay() const { return last_ - shortest_; }

 private:
  Duration calm_margin() const { return shortest_ / 4 + kLeastMargin; }

  static constexpr Duration kMostGuessed = 3ms;
  // The most that a queue adds to the retry time. Other calls may be held behind a lost one, so its repair
  // must not wait longer.
  static constexpr Duration kMostForQueue = 200ms;
  static constexpr Duration kKeyExchange = 300us;
  // Waking two sleeping cores can take this much longer than usual, however steady the last samples were.
  static constexpr Duration kLeastMargin = 400us;
  static constexpr Duration kShortestHalfLife = 5ms;
  static constexpr Duration kLongestHalfLife = 50ms;
  static constexpr Duration kPathMemory = 10s;
  static constexpr int kEnoughSamples = 32;

  Duration guess_ = kMostGuessed;
  Estimate estimate_;
  Duration shortest_{};
  Duration path_{};
  Duration next_path_ = Duration::max();
  Instant path_lapses_;
  Duration last_{};
  Duration lasting_{};
  int samples_ = 0;
  Instant sampled_at_;
};

// The delay that most of a kernel's recent round trips have met, on whichever channels. One that carries a
// few calls a second forgets each queue before its next call, and on a busy network would send every request
// twice. It follows a quantile, so one slow server among quick ones does not move it.
class CommonDelay {
 public:
  void add(uint64_t channel, Duration delay, Instant now) {
    // A run of slow answers from one server says nothing of the others.
    if (std::exchange(last_channel_, channel) == channel && delay > at(now)) return;
    level_ = at(now);
    level_ = delay > level_ ? std::min(delay, level_ + level_ / 4 + kLeastStep) : level_ - level_ / 8;
    sampled_at_ = now;
  }

  Duration at(Instant now) const {
    return level_ / (int64_t{1} << std::clamp<int64_t>((now - sampled_at_) / kHalfLife, 0, 32));
  }

 private:
  static constexpr Duration kLeastStep = 100us;
  static constexpr Duration kHalfLife = 100ms;

  uint64_t last_channel_ = 0;
  Duration level_{};
  Instant sampled_at_;
};

// How long servers take over each operation. Without it, every call that waits for a disk would look lost.
class ServiceTimes {
 public:
  void add(Operation operation, Duration took) {
    // A call that takes longer than this is asked about again anyway, so allowing for its time would save no
    // packet.
    constexpr Duration kLongest = 8ms;
    estimates_[bucket(operation)].add(took < kLongest ? took : 0ms);
  }

  Duration allowance(Operation operation) const {
    const Estimate& estimate = estimates_[bucket(operation)];
    return estimate.mean() + 2 * estimate.deviation();
  }

 private:
  // Operations that collide share an estimate, which costs only time.
  static size_t bucket(Operation operation) { return ((operation >> 16) * 23 + (operation & 0xffff)) % 256; }

  std::array<Estimate, 256> estimates_;
};

// Quick retries are earned by new calls, so they add at most a quarter to an overloaded server's work.
class RetryBudget {
 public:
  void earn() { quarters_ = std::min(quarters_ + 1, kMost); }

  // Gives back what retries cost, if they turned out to have met a slow handler and not an overloaded server.
  void refund(unsigned retries) { quarters_ = std::min(quarters_ + 4 * static_cast<int>(retries), kMost); }

  bool spend() {
    if (quarters_ < 4) return false;
    quarters_ -= 4;
    return true;
  }

 private:
  static constexpr int kMost = 4 * 32;

  int quarters_ = kMost;
};

}  // namespace wick::kernel
