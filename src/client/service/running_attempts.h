// Fences are raised only in the name groups. Whoever else acts for a job's attempt asks here first, so that
// an attempt that has been given up changes nothing through them either.
#pragma once

#include <map>

#include "platform/clock_stops.h"
#include "wick/session.h"

namespace wick {

class RunningAttempts {
 public:
  // The client needs a run pass.
  explicit RunningAttempts(const Client& client) : client_(client) {}

  // Until when the attempt's ending will surely not be recorded with a call in doubt. `fenced` if it has
  // ended. Blocks only if no recent answer is kept.
  Result<Instant> lease(uint64_t epoch, Instant deadline);

 private:
  Client client_;
  std::map<uint64_t, Instant> leases_;  // By epoch.
  Instant next_pruning_;
  ClockStopWatch clock_stop_{client_.session.loop(), [this](const ClockStop&) { leases_.clear(); }};
};

}  // namespace wick
