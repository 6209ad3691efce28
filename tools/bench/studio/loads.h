// The benchmark's two loads. Both are open loop: each job and call has its time, whatever became of those
// before it, and is measured from that time.
#pragma once

#include <span>

#include "tools/bench/studio/long_tasks.h"
#include "tools/bench/studio/measurements.h"
#include "tools/bench/studio/stage.h"
#include "tools/bench/studio/workload.h"

namespace wick::bench {

// One system thread's share of a load: the nodes numbered `index`, `index + stride` and so on.
struct Share {
  std::span<const Client> clients;
  std::vector<std::string> names;  // Of the clients' nodes.
  size_t index = 0;
  size_t stride = 1;
  Instant start;
};

// Before its launch, a job's user saves its fresh inputs.
inline constexpr Duration kSaveAhead = 1s;
inline constexpr size_t kOutputsAtOnce = 32;
inline constexpr size_t kEarlierJobsAtOnce = 16;

// Launches it from the workstation of `client`, as its own user. Its time on the pool is all in `queue`.
// Only a foreground job can land in an extra slot, beside the long tasks.
Result<JobSample> run_job(const Client& client, const Stage& stage, const PlannedJob& job, Instant scheduled,
                          bool foreground = true);
// Moves the processor's part of that time to the other steps. It costs a call, so it comes after the run.
Result<void> split_steps(const Client& client, JobSample& sample);

Measurements launch_jobs(const Share& share, const Workload& workload, const Stage& stage,
                         LongTasks& long_tasks);
// Asks for the sizes of files, or looks names up all over the archive. No cache may answer either.
Measurements make_calls(const Share& share, const StudioOptions& options, double per_second,
                        const Stage& stage);

}  // namespace wick::bench
