#include "platform/clock_stops.h"

#include "platform/scheduler.h"

namespace wick {

ClockStopWatch::ClockStopWatch(Loop& loop, std::function<void(const ClockStop&)> callback)
    : callback_(std::move(callback)) {
  ClockStops::of(loop).watches_.push_back(*this);
}

ClockStops& ClockStops::of(Loop& loop) { return loop.scheduler().clock_stops(); }

Duration ClockStops::slowed_by(Instant now) {
  if (now >= slowing_due_) {
    slowed_by_ = read_slowing();
    slowing_due_ = now + 10ms;
  }
  return slowed_by_;
}

void ClockStops::report(const ClockStop& stop, Instant now) {
  last_noticed_ = now;
  // A callback may end other watches.
  detail::Link untold;
  while (watches_.linked()) untold.push_back(watches_.front<detail::Link>());
  while (untold.linked()) {
    auto& watch = untold.front<ClockStopWatch>();
    watches_.push_back(watch);
    watch.callback_(stop);
  }
}

}  // namespace wick
