// Programs size their pools of threads and their heaps by the machine. So a job that has reserved cores or
// memory is shown a machine of that size.
#pragma once

#include "servers/process/plan.pb.h"
#include "servers/process/sandbox/covers.h"

namespace wick::process {

// For the keeper.
Result<void> show_reservation(Covers& covers, const proto::Plan& plan);

}  // namespace wick::process
