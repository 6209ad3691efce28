// Gives verdicts on capabilities, and looks after cache leases, on every group's port.
#pragma once

#include <memory>

#include "servers/common/context.h"

namespace wick {

// Reads from the locate group's state what is now valid for a pass's object.
using ValidPasses = Result<std::vector<Capability>> (*)(View& view, const ClusterKeys& keys, uint64_t pass);

std::unique_ptr<Hosted> host_leases(ServerContext& context, ValidPasses valid_passes);

}  // namespace wick
