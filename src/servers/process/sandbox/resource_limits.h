// The submitter's resource limits, as far as the processor's own hard limits allow.
#pragma once

#include <string>

#include "servers/process/plan.pb.h"
#include "wick/error.h"

namespace wick::process {

// For the command's process.
Result<void> take_resource_limits(const proto::Plan& plan);
// Says which soft limits will be lower than the plan's. The node has the same hard limits as its sandboxes.
std::string report_lower_limits(const proto::Plan& plan);

}  // namespace wick::process
