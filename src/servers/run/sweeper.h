// Erases what is no longer needed: jobs that finished long ago or were destroyed, and spent pieces of logs.
#pragma once

#include "servers/common/context.h"
#include "servers/run/job_table.h"

namespace wick::run {

// Sweeps up some of what is due, and returns how much.
Result<size_t> sweep(ServerContext& context, Journal& journal, JobTable& jobs);

}  // namespace wick::run
