// How much a channel may have in flight, in chunks of the safe size. Once each round trip,
//
//   window = delivery rate x (5/4 of the shortest round trip + a queue allowance) + a few chunks
//
// While queues are shorter than the allowance, the window grows by a factor. Once they are longer, each
// sender settles with the same few chunks of its own in the excess, so all get the same rate. Random loss
// only takes its share off the delivery rate, which the 5/4 makes up for.
//
// A transfer that starts from idle sends up to a megabyte, at a steady pace, without waiting to hear. The
// first acknowledgement ends that, and a path that it flooded gets a cautious start the next time.
//
// A sender that arrives when there is already a queue would take it for distance, and crowd the others out.
// So now and then all channels of a server hold back together, timed by its clock, and see the path empty.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "wick/time.h"

namespace wick::kernel {

class RateControl {
 public:
  size_t window() const { return draining_ ? 1 : std::max<size_t>(1, static_cast<size_t>(window_)); }
  // The pause to leave after each chunk, and how many may go together before taking it.
  Duration spacing() const;
  size_t burst(double unsent) const;
  // Whether so much needs no acknowledgement before its end. After idleness, any amount may prove a flood.
  bool is_short(double chunks) const;

  // `server_clock` is in microseconds.
  void on_round_trip(Duration sample, Instant now, uint32_t server_clock);
  void on_sent(double chunks, uint64_t next_packet);
  void on_window_full() { window_was_full_ = true; }
  void on_delivered(uint64_t packet, double chunks);
  void on_lost(uint64_t packet, double chunks);
  // What becomes of the packets that have been sent says nothing about the next.
  void forgive();
  // Ends the round if the packet that began it has been answered.
  void on_ack(uint64_t newest_acked, uint64_t next_packet, Instant now);
  // Not even a probe has been answered.
  void on_silence();
  // For a caller that judges loss itself, and so reports none.
  void shrink(double factor);
  // The sender's link is full, and it shares that out itself. For a while the window has room for whole
  // turns, whatever the delay: a smaller one would only make packets small.
  void on_queued(Instant now);
  bool is_queued(Instant now) const { return now < queued_until_; }
  // Nothing has been in flight for a while, so what was learnt may be out of date.
  void on_idle();
  // There is something to send, and a moment ago there was nothing.
  void on_busy(Instant now);
  // The opening was held up before it could fill the path.
  void resume_opening(uint64_t next_packet);
  Duration shortest() const { return shortest_ == Duration::max() ? 0ns : shortest_; }
  // The path has no room to spare.
  bool flooded() const { return flooded_ || overflowing(); }

 private:
  static constexpr double kMostRandomLoss = 0.2;
  static constexpr double kLossMemory = 64;

  // More is lost than chance explains: a queue is full, though too short to show as delay.
  bool overflowing() const { return loss_ > kMostRandomLoss; }
  void on_flooded();
  Duration drain_gap(unsigned drains) const;
  void drain_if_due(Instant now, uint32_t server_clock);

  double window_ = 1;
  Duration shortest_ = Duration::max();
  Duration next_shortest_ = Duration::max();
  Instant next_shortest_at_;
  Duration shortest_since_idle_ = Duration::max();
  // Only a round's least sample counts, because a queue delays every packet and a busy core only some. Pauses
  // are timed by the least of two rounds, so that one stall does not cause another.
  Duration round_trip_{};
  Duration least_in_last_round_{};
  Duration least_in_round_ = Duration::max();
  std::array<Duration, 3> latest_{};
  Duration jitter_{};
  double best_rate_ = 0;  // In chunks a millisecond.
  Instant round_began_;
  uint64_t round_ends_at_ = 0;
  double delivered_ = 0;
  double lost_ = 0;
  double loss_ = 0;  // Smoothed, because a small window's rounds are too short to tell.
  bool window_was_full_ = false;
  bool flooded_ = false;
  bool opening_ = false;
  bool acked_since_idle_ = false;
  double opening_size_ = 0;
  uint64_t opening_resumed_at_ = 0;
  uint64_t opening_ends_at_ = 0;
  uint64_t forgiven_below_ = 0;
  uint64_t next_packet_ = 0;
  uint64_t newest_acked_ = 0;
  Instant busy_since_;
  Instant queued_until_ = Instant::min();
  bool starting_ = true;  // The window doubles until the first sign of a queue.

  std::optional<uint32_t> last_server_clock_;
  bool draining_ = false;
  unsigned drains_ = 0;
  Instant drained_at_;
  Instant refilled_at_;
};

}  // namespace wick::kernel
