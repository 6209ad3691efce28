// Tells a full queue that is too short to show as delay from a path that loses packets by chance. A path's
// own loss is what remains when little is in flight.
//
// It goes by the numbers of the packets that arrive, so a lost ask counts for nothing.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace wick::kernel {

class LossJudge {
 public:
  // Gives the factor by which the window should shrink now, which is mostly 1. `heard` counts the packets
  // that have arrived, and `newest` is the highest number among them.
  double judge(uint64_t heard, uint64_t newest, bool is_little_in_flight) {
    was_little_ &= is_little_in_flight;
    if (newest < newest_ + kSample) return 1;
    const auto sent = static_cast<double>(newest - std::exchange(newest_, newest));
    const double loss = std::max(0.0, 1 - static_cast<double>(heard - std::exchange(heard_, heard)) / sent);
    if (std::exchange(was_little_, true) || loss < own_loss_)
      own_loss_ += (loss - own_loss_) / (loss < own_loss_ ? 16 : 2);
    return loss > std::min(own_loss_ + kMargin, kMostByChance) ? std::max(1 - loss, 0.5) : 1;
  }

 private:
  static constexpr uint64_t kSample = 64;
  static constexpr double kMargin = 0.2;
  static constexpr double kMostByChance = 0.5;

  uint64_t heard_ = 0;  // This and the next are from when the sample began.
  uint64_t newest_ = 0;
  bool was_little_ = true;
  double own_loss_ = 0;
};

}  // namespace wick::kernel
