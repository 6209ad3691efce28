// Makes sure that this machine's clock has kept running while leases depend on it.
//
// A caller on an old channel shows that by its own clock. A caller on a new one cannot, so its calls wait
// until a *witness* has been heard: a server that granted one of the leases, and so knew the clock before. If
// none answers, they wait until those leases have run out.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "kernel/clock/peer_clocks.h"
#include "wick/capability.h"
#include "wick/threads.h"

namespace wick::kernel {

class ClockCheck {
 public:
  ClockCheck(Loop& loop, std::function<void(const Port&)> ping);

  void rely(Instant asked, Instant until);
  void add_witness(const Port& witness);

  // For every packet from a server, before its frames. `independent` is false if the server is this kernel.
  void compare(ServerClock& clock, const Timestamps& packet, bool independent, Instant now);

  // Starts the check that `settle(time)` will wait for. Never blocks.
  void begin(Instant time);
  // Blocks until any clock stop before `time` has been noticed, or until the leases that it could have
  // stretched have ended.
  void settle(Instant time);
  // Whether `settle` would not block. It is the one call that any loop may make.
  bool is_settled(Instant time) const { return time <= settled_to_.load(std::memory_order_acquire); }
  // Blocks until any stop before now, while a lease was running, has been noticed. False at the deadline.
  bool verify(Instant deadline);
  // As `ServerClock::latest_on_arrival`, if that server could witness a stop.
  std::optional<ClockReading> forecast(const ServerClock& clock) const;

 private:
  bool knew_before(const ServerClock& clock, Instant now) const;
  bool covers(Instant time) const { return verified_to_ >= std::min(time, relied_until_); }
  void publish();
  bool await(Instant time, Instant deadline);
  void ask_until(Instant time, Instant deadline);
  void ask();

  Loop& loop_;
  std::function<void(const Port&)> ping_;
  std::vector<Port> witnesses_;  // The latest first.
  Instant relied_since_;         // When a lease was last granted while there was no other.
  Instant relied_until_;
  Duration longest_lease_{};
  Instant verified_to_;  // Any stop before this has been noticed, or did not matter.
  std::atomic<Instant> settled_to_ = kNever;
  Instant wanted_to_;
  Instant asking_until_;
  unsigned pings_ = 0;
  Signal verified_;
  Timer next_ping_;
};

}  // namespace wick::kernel
