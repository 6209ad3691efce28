// Keeps the loop awake between the requests of a process that makes them in quick succession. On a virtual
// machine, a request that must wake another core takes four times as long as one that finds it polling.
//
// With no core to spare, Linux runs the loop on the core that the process has just left. That is faster
// still, so the loop then sleeps.
#pragma once

#include <cstdint>

#include "wick/loop.h"

namespace wick::mount {

class BusyPoll {
 public:
  explicit BusyPoll(Loop& loop) : loop_(loop), timer_(loop, [this] { stay_awake(); }) {}

  void on_request();

 private:
  void stay_awake();

  Loop& loop_;
  Timer timer_;
  Instant until_ = {};
  uint8_t recent_ = 0;  // A bit for each of the last eight gaps, set if it was short.
};

}  // namespace wick::mount
