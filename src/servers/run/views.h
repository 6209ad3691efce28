// What clients are shown of jobs, tasks and processors. Whoever sends one of these syncs the journal first.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

Capability job_capability(const Farm& farm, const Job& job, Rights rights = kAllRights,
                          GrantId grant = GrantId::none);

proto::JobStatus job_status(Farm& farm, const Job& job);
Result<proto::JobNews> job_news(Farm& farm, const Job& job, GrantId grant);
// `held` is the caller's capability, from which those of processes and logs follow.
Result<proto::TaskPage> task_page(Farm& farm, const Job& job, const proto::TaskRange& range,
                                  const Capability& held);
proto::TaskPage running_tasks(Farm& farm, const Job& job, const Capability& held);
using JobFilter = std::function<Result<bool>(Job&)>;  // It may block.
Result<proto::JobPage> job_page(Farm& farm, uint64_t account, const proto::JobQuery& query, Rights rights,
                                GrantId grant = GrantId::none, const JobFilter& admits = nullptr);
proto::PoolStatus pool_status(Farm& farm);

}  // namespace wick::run
