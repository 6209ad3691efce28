// Recovering a cluster from the folder of one of its servers. It needs no majority and no login.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "node/local/node_folders.h"
#include "replica/host/recovery_plan.h"

namespace wick {

// Starts those of the servers that are in this folder, and waits for the rest. Nothing is changed unless
// `approve` succeeds. `patience` is for each of the two steps.
Result<replica::RecoveryPlan> recover_servers(
    LinuxLoop& loop, const Folder& folder, std::span<const std::string> names, Duration patience,
    const std::function<Result<void>(const replica::RecoveryPlan&)>& approve);

Result<void> excuse_witness(LinuxLoop& loop, const Folder& folder, uint32_t ip, Duration patience);

}  // namespace wick
