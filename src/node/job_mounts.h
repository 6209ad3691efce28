// Gives the sandbox its mounts, since the two layers may not include each other.
#pragma once

#include "servers/process/sandbox/linux_sandboxes.h"

namespace wick {

// Shared indexes go among the launcher's segments. All the mounts must be of one session, which outlives the
// result.
process::MountFactory job_mounts(LinuxLoop& loop, process::Launcher& launcher, const Capability& pool_pass);

}  // namespace wick
