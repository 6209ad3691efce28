// A trial: clients on every workstation, faults for a while, and then a last look at everything.
#pragma once

#include "tools/verify/history.h"
#include "tools/verify/testbed.h"

namespace wick::verify {

inline constexpr uint32_t kTrialWorkstations = 4;
inline constexpr uint32_t kTrialProcessors = 3;

struct TrialOptions {
  uint64_t seed = 1;
  Duration duration = 30s;
  // A rest adds over a minute, after which another server's disk may be harmed.
  uint32_t most_rests = 0;
};

// Call it on the testbed's loop. An error means that the trial could not start.
Result<Events> run_trial(Testbed& testbed, const TrialOptions& options);

}  // namespace wick::verify
