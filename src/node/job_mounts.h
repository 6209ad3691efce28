// Gives the sandbox its mounts, since the two layers may not include each other.
#pragma once

#include "servers/process/sandbox/linux_sandboxes.h"

namespace wick {

// Shared indexes go among the launcher's segments. All the mounts must be of one session, which outlives the
// result.
process::MountFactory job_mounts(LinuxLoop& loop, process::Launcher& launcher, const Capability& pool_pass);

// For `ProcessorOptions`.
void warm_up_for(const Capability& pool_pass, const proto::Plan& plan, const Client& client);

}  // namespace wick
