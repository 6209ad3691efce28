// Slows a group's writers while they outrun a member that is catching up, since no amount of kept log is
// enough then. Each time that the leader logs more than it can keep for that member, the rate is halved.
#pragma once

#include <cstdint>

#include "wick/loop.h"

namespace wick::replica {

class WriteBrake {
 public:
  // `usual_bytes` is how much log is kept when no member is behind.
  explicit WriteBrake(uint64_t usual_bytes);

  // Whether a change that may be put off can be logged now. Only these are charged, so the others cannot
  // shut them out.
  bool admit(size_t bytes, Instant now);
  // For every change. `allowance` is how much log is kept at present.
  void on_logged(size_t bytes, uint64_t allowance, Instant now);
  // Every member has drawn level, so a later lag starts afresh.
  void release() { engaged_until_ = Instant::min(); }

 private:
  uint64_t usual_bytes_;
  double least_rate_;
  Instant engaged_until_ = Instant::min();
  Instant counted_from_;
  uint64_t counted_bytes_ = 0;
  double rate_ = 0;  // Bytes a second in each lane, or 0 for no limit.
  // When what each lane has admitted would have been logged, at that rate.
  Instant small_paid_at_;
  Instant large_paid_at_;
};

}  // namespace wick::replica
