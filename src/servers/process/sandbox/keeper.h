// A sandbox's first process. It builds the sandbox before there is a job, passes on the node's signals,
// watches the memory, and sweeps up. When it exits, Linux kills whatever is left.
#pragma once

#include "servers/process/sandbox/template.h"

namespace wick::process {

// Its processes are numbered from a place in the range of process ids that `turn` chooses. Sandboxes with
// consecutive turns start far apart.
// Runs in new pid, ipc and uts namespaces, until `socket` closes.
[[noreturn]] void keep_sandbox(const Template& shared, int socket, uint32_t turn, bool network,
                               Descriptor empty_network);

}  // namespace wick::process
