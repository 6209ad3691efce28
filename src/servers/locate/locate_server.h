// The locate server: answers queries, announces this server's address, and serves the locate group.
#pragma once

#include <memory>

#include "servers/common/context.h"

namespace wick {

// The session's locator must have learnt the servers from this node's settings first. This takes over
// `Locator::on_change`, and keeps the replicas' roster up to date.
std::unique_ptr<Hosted> host_locate(ServerContext& context);

// Whether the roster says that this server has gone, and every group has let it go. Until then a group may
// need its vote, or changes that only it has.
bool has_left(const ServerContext& context);

}  // namespace wick
