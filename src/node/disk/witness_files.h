// Where a server's machine keeps what it has `Witnessed`. The files nodes/NAME/witness.0 and witness.1 stay
// when the data folder is replaced. One in /dev/shm stays when the whole folder is, until the machine
// restarts.
#pragma once

#include "client/connect/folder.h"
#include "client/connect/node_config.h"
#include "replica/host/witness.h"

namespace wick {

// A file that is missing, damaged or another node's witnesses nothing.
Result<WitnessRecord> open_witness_files(Loop& loop, const Folder& folder, const NodeConfig& config);
// Those of the servers at or below the folder, which have left the cluster or are about to be deleted.
void remove_witnesses_from_memory(const Path& folder);

}  // namespace wick
