// Where a job starts, and what it sees as its root.
#pragma once

#include "client/jobs/request.h"

namespace wick {

// Sets the `root`, `cwd` and `origin` of the request's process.
Result<void> choose_starting_place(const Client& client, JobRequest& request);

}  // namespace wick
