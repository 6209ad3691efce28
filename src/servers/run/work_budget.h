// Keeps each turn of the loop short. Work whose amount a user controls is cut into slices of bounded cost,
// and a thread waits here before each slice, so that one turn does only a few however many threads there are.
#pragma once

#include <cstdint>

#include "wick/threads.h"

namespace wick::run {

// Work is counted in units of what it takes to look at one task.
inline constexpr uint32_t kSlice = 4096;
inline constexpr uint32_t kJobCost = 32;  // The cost of visiting one job, or of staging one write.

class WorkBudget {
 public:
  explicit WorkBudget(Loop& loop) : loop_(loop), queue_(loop, 1), renewal_(loop, [this] { spent_ = 0; }) {}

  void charge(uint64_t units) {
    spent_ += units;
    renewal_.start_when_idle();
  }
  bool exhausted() const { return spent_ >= 2 * kSlice; }
  // Blocks, first come first served, until a turn has room for another slice.
  void wait() {
    const Semaphore::Held first = queue_.acquire();
    while (exhausted()) loop_.yield();
  }

 private:
  Loop& loop_;
  uint64_t spent_ = 0;
  Semaphore queue_;
  Timer renewal_;
};

}  // namespace wick::run
