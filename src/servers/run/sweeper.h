// Forgets jobs that finished long ago or were destroyed. A log's file is written down before it is kept, and
// destroyed before that is erased, so that a crash leaks nothing.
#pragma once

#include "servers/common/context.h"
#include "servers/run/job_table.h"

namespace wick::run {

// Makes the ending's log files last as long as the job. A log whose file has gone is left with only its end.
Result<void> keep_logs(Kernel& kernel, Journal& journal, uint64_t job, uint64_t epoch, proto::Ending& ending);

// Sweeps up some of the jobs that are due, and returns how many.
Result<size_t> sweep(ServerContext& context, Journal& journal, JobTable& jobs);

}  // namespace wick::run
