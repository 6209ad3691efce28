// A mount is a client of its own, so it must be told of the instance whose handlers write through it.
#pragma once

#include "client/service/mount_locks.h"
#include "protocol/instance_news.h"
#include "wick/session.h"

namespace wick {

// False in the simulator, and for a job's gateway, which shares its job's fences with the mount.
bool has_own_process(const Client& client);

// Tells this process's mounts of the login's root, or its job's. Blocks, but not for long. If `locks` are
// given, the mounts report to those from now on.
void tell_mounts(const Client& client, InstanceNews::Kind kind, const Fence& instance,
                 MountLocks* locks = nullptr);

}  // namespace wick
