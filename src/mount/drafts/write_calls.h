// FUSE sends a write's offset and its descriptor's flags, but not the flags of its call. So a write with
// `RWF_NOAPPEND` equals an append that began when Linux took that offset for the size. Only the call itself
// tells them apart.
#pragma once

#include "mount/drafts/processes.h"

namespace wick::mount {

// For a thread that waits in a write through a descriptor with `O_APPEND`. A call that cannot be seen is
// taken to do what its descriptor asks. Blocks.
bool is_appending(const Processes& processes, pid_t thread, Instant deadline);

}  // namespace wick::mount
