// The benchmark's two loads. Both are open loop: each job and call has its time, whatever became of those
// before it, and is measured from that time.
#pragma once

#include <span>

#include "cli/bench/measurements.h"
#include "cli/bench/stage.h"
#include "cli/bench/workload.h"

namespace wick::bench {

// One system thread's share of a load: the nodes numbered `index`, `index + stride` and so on.
struct Share {
  std::span<const Client> clients;
  std::vector<std::string> names;  // Of the clients' nodes.
  size_t index = 0;
  size_t stride = 1;
  Instant start;
};

// Before its launch, an artist saves a compile's source.
inline constexpr Duration kSaveAhead = 200ms;

Measurements launch_jobs(const Share& share, const Workload& workload, const Stage& stage);
// Asks for the sizes of files, which no cache may answer.
Measurements make_calls(const Share& share, const StudioOptions& options, double per_second,
                        const Stage& stage);

}  // namespace wick::bench
