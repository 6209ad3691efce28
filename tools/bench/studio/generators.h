// Runs the loads on system threads of their own, each with a loop and the sessions of some of the nodes.
#pragma once

#include <vector>

#include "client/connect/connect.h"
#include "tools/bench/studio/loads.h"
#include "tools/bench/studio/local_runs.h"

namespace wick::bench {

struct Senders {
  std::vector<ClientSettings> workstations;
  std::vector<ClientSettings> all;
  Duration timeout;
};

// The time at which the load starts, which `progress` also prints. An error if `start_at` is too near.
Result<std::chrono::steady_clock::time_point> choose_start(const StudioOptions& options);

// Holds up the calling system thread until the run has ended.
Result<Measurements> generate_load(const Senders& senders, const StudioOptions& options,
                                   const Workload& workload, const Stage& stage, const LocalCopy& local,
                                   LongTasks& long_tasks);

}  // namespace wick::bench
