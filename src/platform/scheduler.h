// What the Linux and simulated loops share: the ready threads and the timers. A loop delivers whatever has
// arrived, calls `turn`, and may then sleep until `next_turn`.
#pragma once

#include <functional>

#include "platform/clock_stops.h"
#include "platform/thread.h"
#include "platform/timer_heap.h"

namespace wick {

class Scheduler {
 public:
  // Fires the timers that are due, runs the ready threads, and then the idle timers. It does a bounded
  // amount, so that threads which keep waking each other cannot starve the sockets.
  void turn(Instant now);

  // `Instant::min()` if there is work now, `kNever` if there will be none.
  Instant next_turn() const {
    return ready_.linked() || yielded_.linked() || idle_.linked() ? Instant::min() : timers_.earliest();
  }

  // Has `listener` called whenever `next_turn` may have come closer. For a loop that others can wake.
  void on_new_work(std::function<void()> listener) { listener_ = std::move(listener); }

  void run_soon(Thread& thread) { enqueue(ready_, static_cast<QueuePlace&>(thread)); }
  void run_next_turn(Thread& thread) { enqueue(yielded_, static_cast<QueuePlace&>(thread)); }

  // Set by the simulator: tables of tuning values that are made on this loop are varied at random.
  bool varies_tuning = false;

  ClockStops& clock_stops() { return clock_stops_; }

 private:
  friend class Timer;

  void enqueue(detail::Link& queue, detail::Link& member) {
    queue.push_back(member);
    announce();
  }
  void announce() const {
    if (listener_) listener_();
  }
  void fire_idle_timers();

  detail::Link ready_;
  detail::Link yielded_;
  detail::Link idle_;
  TimerHeap timers_;
  ClockStops clock_stops_;
  std::function<void()> listener_;
};

}  // namespace wick
