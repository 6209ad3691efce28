// Programs put a host's name and a process id in a lock, and break the lock if the host is theirs and they
// see no such process. Sandboxes cannot see one another's processes, so each must look like a host of its
// own.
#pragma once

#include "servers/process/sandbox/covers.h"

namespace wick::process {

// For the keeper, once the sandbox has its own root and /proc. The name that it has inherited, the
// processor's, is the start of the new one. `machine_hosts` is added to /etc/hosts.
Result<void> become_own_host(Covers& covers, const std::string& machine_hosts);

}  // namespace wick::process
