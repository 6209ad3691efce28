// A show's leads may read and steer its jobs. They prove that with their capability for the show.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

// The jobs' capabilities have the lead's grant, so they end when the lead is taken off.
Result<proto::JobPage> page_for_lead(Farm& farm, proto::JobQuery query, Rights rights);

// For a lead who queues another's tasks again, and may have changed what those run: the root that bounds
// them. It is empty if the job's own root lies in the show. May block.
Result<std::string> bound_for_retry(Farm& farm, Job& job, GrantId lead, const std::string& leads_root);

}  // namespace wick::run
