// How many of a channel's calls may be on their way to a server that is behind.
//
// A packet costs a server nearly as much as a cheap call does, refused or not, so the excess has to wait at
// the clients. A call goes only when another has come back, which bounds the server's queue by the number of
// its clients, however slow it becomes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "kernel/envelope.h"
#include "wick/loop.h"

namespace wick::kernel {

class Throttle {
 public:
  size_t window() const { return window_; }
  // How many held calls go together, whatever the window: as many as cost the server no more than their
  // packet. One at a time, they would leave it at its slowest just when it is behind.
  size_t sharing() const;
  Instant paused_until() const { return paused_until_; }

  // What became of a call that was first sent at `sent`, one of `in_flight`.
  void on_served(Stay stay, Instant sent, size_t in_flight, Instant now);
  void on_swamped(Instant sent, size_t in_flight, Loop& loop);
  void on_working() { widen(); }
  // No call is waiting to go.
  void on_drained(Instant now);

 private:
  static constexpr size_t kUnlimited = SIZE_MAX;

  void widen() { window_ += window_ != kUnlimited ? 1 : 0; }

  size_t window_ = kUnlimited;
  Duration handled_ = Duration::max();
  unsigned refusals_ = 0;
  // Calls that were sent before the last cut say nothing of its effect.
  Instant cut_at_;
  Instant paused_until_;
  Instant behind_until_;
};

}  // namespace wick::kernel
