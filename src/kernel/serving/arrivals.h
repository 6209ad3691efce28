// Tells from one channel's chunks that they come through a full link. Each packet has its sender's clock, so
// a queue shows before the sender can have heard of it. One that is too short for that shows as loss.
#pragma once

#include <algorithm>
#include <optional>

#include "kernel/clock/peer_clocks.h"

namespace wick::kernel {

class Arrivals {
 public:
  // Totals for the channel, except that `carried` is for the whole link.
  struct Counts {
    uint64_t newest_packet = 0;
    uint64_t packets_heard = 0;
    int64_t carried = 0;
  };
  struct Span {
    Duration took{};
    int64_t carried = 0;
    bool met_queue = false;
    bool overflowed = false;
  };

  // `waited` gives the packet's time in the socket.
  template <typename Waited>
  void on_chunk(ClockReading sent, Instant now, const Waited& waited) {
    const ClockReading transit = reading_at(now) - sent;
    const Duration gap = now - std::exchange(last_, now);
    if (gap > kLongestPause) began_.reset();
    busy_ += std::min(gap, kLongestBusyGap);
    if (!began_ || between(least_transit_, transit) < 0ns) least_transit_ = transit;
    const Duration delay = between(least_transit_, transit);
    all_were_late_ = all_were_late_ && delay > kQueue && delay - waited() > kQueue;
  }

  bool is_due(Instant now) const { return !began_ || now >= *began_ + kSpan; }

  // Begins the next span too.
  Span end_span(const Counts& counts, Instant now) {
    const Counts before = std::exchange(counts_, counts);
    const bool all_were_late = std::exchange(all_were_late_, true);
    const std::optional<Instant> began = std::exchange(began_, now);
    const Duration busy = std::exchange(busy_, 0ns);
    if (!began) return {};
    // A time daemon may change a clock's speed by a twelfth.
    least_transit_ += static_cast<ClockReading>((now - *began) / 10us);
    const uint64_t sent = counts.newest_packet - before.newest_packet;
    const uint64_t heard = counts.packets_heard - before.packets_heard;
    // A sender that has lost much pauses, and the link may have been idle meanwhile.
    return {all_were_late ? now - *began : busy, counts.carried - before.carried, all_were_late,
            sent >= kEnoughPackets && 2 * heard < sent};
  }

 private:
  // A sender or a tunnel that has waited for a core delays a few packets, but not all of a span's.
  static constexpr Duration kSpan = 20ms;
  static constexpr Duration kQueue = 5ms;
  static constexpr Duration kLongestPause = 200ms;
  static constexpr Duration kLongestBusyGap = 1ms;
  static constexpr uint64_t kEnoughPackets = 48;

  Instant last_;
  ClockReading least_transit_ = 0;  // It includes the difference between the two clocks.
  std::optional<Instant> began_;
  Duration busy_{};
  Counts counts_;
  bool all_were_late_ = false;
};

}  // namespace wick::kernel
