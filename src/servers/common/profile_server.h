// Keeps jobs' profiles for the processors. The latest are in the memory of each name group's leader, and some
// are in its store too, so that a restart or a failover does not make every job the first of its kind.
#pragma once

#include "servers/common/context.h"

namespace wick {

std::unique_ptr<Hosted> host_profiles(ServerContext& context);

}  // namespace wick
