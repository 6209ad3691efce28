// The shows' weights, as they are stored and changed. The backlog applies them.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

Result<void> check_show(std::string_view show);
// Before the jobs are loaded.
Result<void> load_shares(Journal& journal, Backlog& backlog);
// Never blocks. `refile_jobs` must follow.
Result<void> set_share(Farm& farm, const proto::ShareSetting& setting);
// Moves the show's unfinished jobs to its present share, a slice at a time.
Result<void> refile_jobs(Farm& farm, const std::string& show);

}  // namespace wick::run
