// Each server reads its own wick.toml, so the settings that should be the same on all of them may differ.
#pragma once

#include "protocol/locate.pb.h"
#include "servers/common/context.h"

namespace wick {

proto::SharedSettings own_settings(const ServerContext& context);

// The longest `retention` among the servers that run, so that one server's file cannot erase history early.
// It asks each of the others, and fails if one of them does not answer.
Result<Duration> longest_retention(const ServerContext& context);

}  // namespace wick
