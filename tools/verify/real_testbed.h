// The testbed as real processes, with the built-in network faults, real mounts and sandboxed jobs.
#pragma once

#include "tools/verify/scratch_cluster.h"
#include "tools/verify/testbed.h"

namespace wick::verify {

// The cluster must serve already.
Result<std::unique_ptr<Testbed>> make_real_testbed(LinuxLoop& loop, ScratchCluster& cluster, uint64_t seed);

}  // namespace wick::verify
