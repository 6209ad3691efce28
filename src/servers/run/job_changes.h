// Changes that users make to a job. Each may block, but not once it has changed anything.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

// Returns how many tasks it changed. `lead` is the grant of the job's capability, which only a lead's has.
Result<uint32_t> change_job(Farm& farm, const std::shared_ptr<Job>& job, const proto::JobChange& change,
                            uint64_t caller, GrantId lead, uint64_t by_attempt);
// `pass` must be an administrator's or a wrangler's.
Result<void> rush_job(Farm& farm, const Call& call, const proto::Rushing& rushing);

}  // namespace wick::run
