// Tells of the machine's waking from a suspend as soon as it happens. Linux reports that as a jump of the
// wall clock, so setting the clock calls back too.
#pragma once

#include <sys/timerfd.h>

#include <limits>

#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"

namespace wick::mount {

class ClockJumps {
 public:
  ClockJumps(LinuxLoop& loop, Task on_jump)
      : timer_(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK | TFD_CLOEXEC)) {
    if (!timer_) return;
    arm();
    watch_ = loop.watch(timer_.get(), [this, on_jump = std::move(on_jump)]() mutable {
      uint64_t expirations = 0;
      std::ignore = read(timer_.get(), &expirations, sizeof expirations);
      arm();
      on_jump();
    });
  }

 private:
  void arm() {
    const itimerspec never = {.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr);
  }

  Descriptor timer_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

}  // namespace wick::mount
