// The helper of platform/linux/turn_helper.h for a workstation's mount, in the mount's own process.
#pragma once

#include "platform/linux/descriptor.h"
#include "platform/linux/mount_table.h"

namespace wick::mount {

// It keeps nothing of the mount open between turns, since that could then not be unmounted.
Result<Descriptor> start_own_turn_helper(const MountRecord& place);

}  // namespace wick::mount
