// Trials in the simulator, where a seed replays exactly.
#pragma once

#include "tools/verify/history.h"

namespace wick::test {

struct SimTrial {
  verify::Events events;
  uint64_t digest = 0;
};

// The seed also chooses among 3, 5 and 7 servers.
SimTrial run_sim_trial(uint64_t seed, Duration duration);

}  // namespace wick::test
