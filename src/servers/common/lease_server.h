// Gives verdicts on capabilities, and looks after cache leases, on every group's port.
#pragma once

#include <memory>

#include "servers/common/context.h"

namespace wick {

// Reads a pass's generation from the locate group's state.
using PassGeneration = Result<uint64_t> (*)(View& view, uint64_t pass);

std::unique_ptr<Hosted> host_leases(ServerContext& context, PassGeneration pass_generation);

}  // namespace wick
