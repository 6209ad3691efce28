// Work that Linux may block until this very mount has answered something.
//
// `Loop::offload` will not do for it: that waits for the work, and the answer may be waiting for the caller.
#pragma once

#include "wick/linux_loop.h"

namespace wick::mount {

// Runs `work` on a system thread of its own, and blocks until it has ended (true) or until the deadline
// (false). The work may outlive the caller, so it must own all that it uses. Also false, at once, if too many
// such threads are stuck already.
bool run_detached(LinuxLoop& loop, Instant deadline, Task work);

}  // namespace wick::mount
