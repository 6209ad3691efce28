// Where a job starts, and what it sees as its root. Inside a mount, a path that does not start at the top
// goes from the submitter's present folder. That means the folder itself: its path may by now be another's.
#pragma once

#include "client/jobs/request.h"

namespace wick {

// Sets the `root`, `cwd` and `origin` of the request's process.
Result<void> choose_starting_place(const Client& client, JobRequest& request);

}  // namespace wick
