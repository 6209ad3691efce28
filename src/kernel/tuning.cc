#include "kernel/tuning.h"

#include <array>
#include <bit>
#include <cmath>

#include "platform/scheduler.h"

namespace wick::kernel {

Tuning Tuning::of(Loop& loop) {
  if (!loop.scheduler().varies_tuning) return {};
  auto values = std::bit_cast<std::array<Duration, sizeof(Tuning) / sizeof(Duration)>>(Tuning());
  for (Duration& value : values) {
    const double doublings = static_cast<double>(loop.random_below(201)) / 100 - 1;
    value = std::chrono::duration_cast<Duration>(value * std::exp2(doublings));
  }
  return std::bit_cast<Tuning>(values);
}

}  // namespace wick::kernel
