// Gives the sandbox its mounts, since the two layers may not include each other.
#pragma once

#include "servers/process/sandbox/linux_sandboxes.h"

namespace wick {

// Shared indexes go in `index_folder`. All the mounts must be of one session, which outlives the result.
process::MountFactory job_mounts(LinuxLoop& loop, int index_folder, const Capability& pool_pass);

// For `ProcessorOptions`.
void warm_up_for(const Capability& pool_pass, const proto::Plan& plan, const Client& client);

}  // namespace wick
