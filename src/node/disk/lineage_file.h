// The file nodes/NAME/lineages, which stays when the data folder is replaced. See `LineageWitness`.
#pragma once

#include "client/connect/folder.h"
#include "client/connect/node_config.h"
#include "replica/host/replicas.h"

namespace wick {

// A file that is missing, or was left by an earlier node of the same name, witnesses nothing.
LineageWitness open_lineage_file(Loop& loop, const Folder& folder, const NodeConfig& config);

}  // namespace wick
