// Visiting every name group, while more may be added.
#pragma once

#include <functional>

#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick {

// Runs `visit` for all of them at once. A group that it misses has no names or files yet, and before it gets
// any it copies what `visit` has told the first group. `pass` is for a session that shows none of its own.
// `deadline` gives the deadline for asking how many groups there are.
Result<void> for_each_name_group(Session& session, const Capability& pass,
                                 const std::function<Instant()>& deadline,
                                 const std::function<Result<void>(GroupId)>& visit);

}  // namespace wick
