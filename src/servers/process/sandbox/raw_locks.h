// Linux grants a folder's `flock` without telling the mount, so only one that the preloaded library passes on
// excludes other machines. A filter cannot tell a folder from a file, so any other `flock`, such as a static
// program's, waits for the keeper, which refuses it for a folder of the name space.
#pragma once

namespace wick::process {

// Call it once the listener of `SyscallFilter::for_raw_locks` is readable. It asks nothing of the mount.
void judge_raw_lock(int listener);

}  // namespace wick::process
