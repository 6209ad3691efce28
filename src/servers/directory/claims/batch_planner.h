// Plans a job's batch of changes, which may be to many directories of this group and may make new ones.
//
// Each directory's edits are planned as in any other call, against the state before the batch. So a batch
// changes each name once at most.
#pragma once

#include "servers/directory/planner.h"

namespace wick::directory {

Result<Plan> plan_batch(NameGroup& names, Placement& placement, const Call& call,
                        const proto::BatchRequest& request);

}  // namespace wick::directory
