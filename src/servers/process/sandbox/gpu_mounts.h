// How a card's files get into a sandbox. Linux binds only what is in the caller's own mount namespace, so the
// jobs' root keeps them all in its folder of segments, which keepers can reach and jobs cannot.
#pragma once

#include <map>

#include "platform/linux/descriptor.h"
#include "servers/process/plan.pb.h"
#include "servers/process/sandbox/gpus.h"

namespace wick::process {

using GpuMounts = std::map<std::string, Descriptor>;

// For the builder of the first root, before and after it leaves the machine's.
Result<GpuMounts> copy_gpu_mounts(const GpuFiles& files);
Result<void> store_gpu_mounts(const GpuMounts& mounts);

// For a keeper.
Result<void> show_gpus(const proto::Plan& plan, int all_segments);

}  // namespace wick::process
