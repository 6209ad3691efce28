// News that this machine has stood still with its clock stopped, as a paused virtual machine does. Leases
// that were asked for before then have run out everywhere else, whatever the clock says. The kernel finds
// that out from other machines' packets, and tells of it before it acts on them.
#pragma once

#include <functional>

#include "wick/loop.h"

namespace wick {

struct ClockStop {
  Duration lost{};      // At least this much time was lost.
  bool leased = false;  // A lease may have been running, so something stale may have been shown since.
};

// Calls back at each stop for as long as it lives. The callback must not block.
class ClockStopWatch : private detail::Link {
 public:
  ClockStopWatch(Loop& loop, std::function<void(const ClockStop&)> callback);

 private:
  friend class detail::Link;
  friend class ClockStops;

  std::function<void(const ClockStop&)> callback_;
};

class ClockStops {
 public:
  static ClockStops& of(Loop& loop);

  // False if a stop has been noticed since `asked`, which voids a lease that was asked for then.
  bool ran_since(Instant asked) const { return asked > last_noticed_; }
  void report(const ClockStop& stop, Instant now);

  // The time that a time daemon has so far taken off this machine's clock, by slowing it. That is no stop.
  Duration slowed_by(Instant now);
  std::function<Duration()> read_slowing = [] { return Duration(); };

 private:
  friend class ClockStopWatch;

  Instant last_noticed_ = Instant::min();
  Duration slowed_by_{};
  Instant slowing_due_ = Instant::min();
  detail::Link watches_;
};

}  // namespace wick
