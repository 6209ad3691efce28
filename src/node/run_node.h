// The life of a node's process.
#pragma once

#include <csignal>
#include <string>

#include "client/connect/folder.h"
#include "wick/error.h"

namespace wick {

// SIGTERM and SIGINT make a node pass its duties on before it ends. This one is for when the whole cluster
// stops, and there is nobody to pass them to.
inline constexpr int kStopWithCluster = SIGQUIT;

// Returns only if the node cannot start. It ends the process when it is told to stop.
Result<void> run_node(const Folder& folder, const std::string& name);

}  // namespace wick
