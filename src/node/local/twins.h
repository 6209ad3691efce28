// A server that finds itself at a new address may have moved, or may be a copy whose original still runs. Two
// such *twins* would share one vote and one name for their files, so a copy does not start beside its
// original. If they meet later, the one whose log is behind stops, since the copy may have taken the
// original's place.
#pragma once

#include "client/connect/folder.h"
#include "node/server_node.h"

namespace wick {

// This process's kernel and network namespace, for a twin at the very same address. See
// replica/host/rivals.h.
Result<uint64_t> this_place();

// Call it before the server opens its port or its data. It takes time only if the folder last ran at another
// address, or the cluster is not yet known to have this one for it.
Result<void> require_no_twin(Loop& loop, const Folder& folder, const NodeConfig& config);

// For a server that moves while it runs, and so leaves no twin behind. It holds up the system thread.
void note_running_move(const Folder& folder, const NodeConfig& config, Address address);

// The original may have been off or cut off at the start. This returns only once this server must stop.
Error await_twin(ServerNode& node, const Folder& folder, const NodeConfig& config);

}  // namespace wick
