// Keeps `..` from leading to the old parent of a directory that another machine has moved.
//
// Linux follows those dots by itself, and the mount cannot learn the new parent, since a directory's
// capability must not lead there. So the request that comes to the old parent is refused.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Whether the thread has climbed to the inode from a working directory that is no longer below it. May block.
Result<bool> came_by_outdated_dots(Tree& tree, pid_t thread, const Inode& inode);

}  // namespace wick::mount
