// The root that a job runs with.
#pragma once

#include "servers/common/grants.h"

namespace wick::run {

// A processor caches by capability, so with each login's grant it would keep every shared tree once for each
// user. The job needs no such grant, since it sees no capability, and ends when that login is renewed. So
// this drops the grant if it is only that of the account's own login. Any other root stays as it is.
Result<Capability> root_for_job(const ServerContext& context, Grants& grants, const Capability& root,
                                uint64_t account);

}  // namespace wick::run
