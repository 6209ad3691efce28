// Tells the name groups which servers may no longer be given a copy.
#pragma once

#include "protocol/common.pb.h"
#include "servers/common/context.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

proto::Departures departures_in(const proto::ClusterMap& map);

// Returns once every name group has committed the roster's departures. Repeating it is harmless.
Result<void> announce_departures(const ServerContext& context, const proto::ClusterMap& roster);

}  // namespace wick::files
