// Whether a long upload should have its holders pass chunks on to each other, or send to both itself.
//
// Relaying is twice as fast when the writer's link is the limit, and slower when the holders' cores are. The
// writer cannot see which, so it times both in turn, keeps to the faster, and now and then tries the other.
#pragma once

#include <array>
#include <cstdint>

#include "wick/time.h"

namespace wick::files {

class RelayChoice {
 public:
  bool relay() const { return relay_; }

  void on_chunk_stored(Instant now) {
    if (++stored_ == kSettling) timed_from_ = now;
    if (stored_ < kSettling + kTimed) return;
    stored_ = 0;
    took_[relay_ ? 0 : 1] = now - timed_from_;
    // Relaying spares the writer's link, so it wins a near tie.
    const bool relaying_wins = took_[0] < took_[1] + took_[1] / 8;
    relay_ = stretches_++ % kStretchesPerTrial == 0 ? !relay_ : relaying_wins;
  }

 private:
  // This many chunks at the start of a trial are not timed, since they were sent before it began.
  static constexpr int kSettling = 96;
  static constexpr int kTimed = 160;
  static constexpr uint64_t kStretchesPerTrial = 12;

  bool relay_ = true;
  int stored_ = 0;
  uint64_t stretches_ = 0;
  Instant timed_from_;
  std::array<Duration, 2> took_{};  // The time that a trial took with relaying, and without.
};

}  // namespace wick::files
