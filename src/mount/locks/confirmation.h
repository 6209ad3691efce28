// The answer to `kConfirmLocks`, for programs whose changes do not pass the mount's fence.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Blocks, but only if the file is locked. In an outage, a lock that is not known to be lost stands.
Result<void> confirm_locks(Tree& tree, Request& request, const InodeRef& file);

}  // namespace wick::mount
