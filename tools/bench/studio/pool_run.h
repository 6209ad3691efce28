// One run on the pool, once the stage is set: the long tasks, the earlier jobs, and then the measured load.
#pragma once

#include "tools/bench/studio/generators.h"

namespace wick::bench {

struct PoolRun {
  Measurements measured;
  size_t processors = 0;
  size_t held = 0;
};

Result<PoolRun> run_on_pool(const Client& client, const Senders& senders, const StudioOptions& options,
                            const Workload& workload, const Stage& stage, const LocalCopy& local);

}  // namespace wick::bench
