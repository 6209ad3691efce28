// How nodes leave a cluster. Every decision rests on the committed roster, never on a map.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "node/local/node_folders.h"
#include "wick/session.h"

namespace wick {

// For a processor, or for a server that is lost for good. If the node is in this folder, it is also stopped.
// Without a role, it refuses a name that nodes of two roles share.
Result<void> expel_node(const Client& admin, const Folder& folder, const std::string& name,
                        std::optional<Role> role);

// Blocks until the server's groups and file copies have moved to the others, and then expels it. `report`
// hears what it is waiting for. With no deadline, it gives up once nothing has moved for a long time.
Result<void> retire_server(LinuxLoop& loop, const Client& admin, const Folder& folder,
                           const std::string& name, Instant deadline,
                           const std::function<void(std::string_view)>& report);

// Stops and forgets the folder's nodes that have been expelled from another machine.
Result<void> forget_expelled_nodes(Session& session, const Folder& folder, Instant deadline);

}  // namespace wick
