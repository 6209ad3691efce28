// What the clock in a peer's packets says of this machine's own. The difference between the two stays level
// while both run, and leaps if this one has stood still. Readings are microseconds, and wrap round.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "wick/time.h"

namespace wick::kernel {

using ClockReading = uint32_t;

inline ClockReading reading_at(Instant time) {
  return static_cast<ClockReading>(time.time_since_epoch() / 1us);
}
inline Duration between(ClockReading earlier, ClockReading later) {
  return static_cast<int32_t>(later - earlier) * 1us;
}

struct Timestamps {
  ClockReading clock = 0;  // The sender's.
  // The last clock that the sender heard, plus the time since. The packet was not sent before then.
  std::optional<ClockReading> echo;
};

// A server has proved its port, so it is believed. Its echoes bound the difference from both sides, so no
// delay of a packet can pass for a stop.
class ServerClock {
 public:
  // The time that this machine has certainly lost since `compared_at`, or zero. `slowed_by` is as in
  // `ClockStops`.
  Duration lost(const Timestamps& packet, Instant now, Duration slowed_by) const {
    if (first_compared_at_ == kNever) return 0ns;
    const Duration leap = between(most_ahead_, packet.clock - reading_at(now));
    const Duration quiet = now - compared_at_;
    const Duration slowed = std::max(std::min(slowed_by - slowed_by_, quiet / 9), Duration());
    // The margin of a tenth allows for the server's time daemon, which may speed its clock up by a twelfth.
    return leap > kLeastStop + slowed + (quiet + slowed) / 10 ? leap : 0ns;
  }

  void note(const Timestamps& packet, Instant now, Duration slowed_by) {
    const ClockReading least_ahead = packet.clock - reading_at(now);
    if (packet.echo) {
      most_ahead_ = packet.clock - *packet.echo;
      first_compared_at_ = std::min(first_compared_at_, now);
      compared_at_ = now;
      slowed_by_ = slowed_by;
    }
    if (between(most_ahead_, least_ahead) > 0ns) most_ahead_ = least_ahead;
  }

  // From now on it vouches only for later times.
  void begin_again(Instant now) { first_compared_at_ = std::max(first_compared_at_, now); }

  // The latest that it can show when a packet that leaves now arrives, if no time has been lost.
  ClockReading latest_on_arrival(Instant now) const { return reading_at(now + kLeastStop) + most_ahead_; }

  Instant first_compared_at() const { return first_compared_at_; }
  Instant compared_at() const { return compared_at_; }

 private:
  static constexpr Duration kLeastStop = 10ms;

  ClockReading most_ahead_ = 0;
  Instant first_compared_at_ = kNever;
  Instant compared_at_;
  Duration slowed_by_{};  // At that time.
};

// Anyone can be a client, so a leap in its clock only puts its own calls in doubt until a server has been
// asked.
class ClientClock {
 public:
  ClientClock(ClockReading in_hello, Instant now)
      : ahead_(in_hello - reading_at(now)), heard_at_(now), level_since_(now) {}

  void note(ClockReading clock, Instant now) {
    const Duration leap = between(ahead_, clock - reading_at(now));
    if (leap > kLeastLeap + (now - heard_at_) / kDrift) level_since_ = now;
    // The packet with the least delay shows the difference best. A large drop means that the client's own
    // clock has stood still.
    if (leap > 0ns || leap < -kLongestDelay) ahead_ = clock - reading_at(now);
    heard_at_ = now;
  }

  // Since then, this machine's clock has kept pace with the client's.
  Instant level_since() const { return level_since_; }

 private:
  static constexpr Duration kLeastLeap = 4ms;
  static constexpr int kDrift = 10'000;
  static constexpr Duration kLongestDelay = 50ms;

  ClockReading ahead_;
  Instant heard_at_;
  Instant level_since_;
};

}  // namespace wick::kernel
