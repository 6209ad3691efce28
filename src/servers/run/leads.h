// A show's leads may read and steer its jobs. They prove that with their capability for the show.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

// A show may be renamed, and another take its name. So the directory that a new job's show stands for is
// looked up, while the job goes ahead.
void find_show_soon(Farm& farm, const std::shared_ptr<Job>& job);

// The jobs' capabilities have the lead's grant, so they end when the lead is taken off.
Result<proto::JobPage> page_for_lead(Farm& farm, proto::JobQuery query, Rights rights);

// For a lead who queues another's tasks again, and may have changed what those run: the root that bounds
// them. It is empty if the job's own root lies in the show. May block.
Result<std::string> bound_for_retry(Farm& farm, Job& job, GrantId lead, const std::string& leads_root);

struct Steerer {
  uint64_t account = 0;
  GrantId lead = GrantId::none;  // Set if they steer another's job as a lead.
  std::string root;
};

// Call it before any order that may undo a failure. That brings back the cancelled tasks of the job and of
// all that depend on it, which are then bounded as a retry is if the order is a lead's. May block.
Result<void> bound_cancelled_tasks(Farm& farm, const Job& job, const Steerer& steerer);

}  // namespace wick::run
