// Each folder that holds a log, a store or volumes has a mark, the file OWNER, which names its cluster and
// its server. A server that ran on another's data would spread it, and erase its own cluster's files to
// match. Each frame of a log, and a key in each store, name them too.
#pragma once

#include <memory>

#include "client/connect/node_config.h"
#include "platform/disk.h"

namespace wick {

// Fails, having changed nothing, if any part of the disk is another server's. Otherwise it marks the parts
// that have no mark, and returns a view of the disk that marks each new folder before anything is put in it.
Result<std::unique_ptr<Disk>> claim_disk(Loop& loop, Disk& disk, const NodeConfig& config);

}  // namespace wick
