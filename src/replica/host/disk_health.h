// Judges one member's disk by how long its log writes and the applying of its entries are taking.
#pragma once

#include <algorithm>

#include "replica/raft/raft.h"

namespace wick::replica {

class DiskHealth {
 public:
  // `running` is the time since the last tick, and `syncing` is how long the log's present write has taken.
  void tick(Instant now, Duration running, Duration syncing, bool has_unapplied_entries) {
    applying_for_ = has_unapplied_entries ? applying_for_ + running : Duration();
    const Duration waiting = std::max(syncing, applying_for_);
    stalled_ = waiting > kStallTime;
    if (waiting > kSlowTime) slow_until_ = now + kSlowMemory;
  }
  void on_applied() { applying_for_ = {}; }

  // A leader whose disk has stalled hands its group over.
  bool stalled() const { return stalled_; }
  // A member whose disk has been slow lately is not chosen to take over from a stalled leader.
  bool slow(Instant now) const { return now < slow_until_; }

 private:
  static constexpr Duration kSlowTime = 200ms;
  static constexpr Duration kStallTime = 600ms;
  static constexpr Duration kSlowMemory = 3s;

  Duration applying_for_{};
  bool stalled_ = false;
  Instant slow_until_ = kLongAgo;
};

}  // namespace wick::replica
