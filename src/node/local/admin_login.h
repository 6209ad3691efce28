// The administrator's login follows from the cluster's secret, so any server's machine can make it.
#pragma once

#include "client/connect/folder.h"
#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick {

// The pass as it is now, however often it has been revoked. `bad_capability` if it has gone.
Result<Capability> present_pass(Session& session, const ClusterKeys& keys, uint64_t pass, Instant deadline);
Result<Capability> present_founder_pass(Session& session, const ClusterKeys& keys, ObjectKind kind,
                                        Instant deadline);

// Writes the folder's login unless it has one. The session must show a pass.
Result<void> supply_admin_login(Session& session, const ClusterKeys& keys, const Folder& folder,
                                Instant deadline);

}  // namespace wick
