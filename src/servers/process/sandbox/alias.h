// Build tools and scenes hold absolute paths of the mount in which they were made. So a job that was started
// in a mount finds a link to /wick at that mount's path.
#pragma once

#include "servers/process/plan.pb.h"
#include "wick/error.h"

namespace wick::process {

// For the keeper, after every other mount. It does nothing if the link would lie in a folder of the
// processor's.
Result<void> show_alias(const proto::Plan& plan);

}  // namespace wick::process
