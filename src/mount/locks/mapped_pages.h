// Linux tells a mount nothing of writes through a mapping until it sends their pages.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Has Linux send what the process has written through mappings of its open files, other than this one.
// Blocks.
Result<void> collect_mapped_pages(Tree& tree, pid_t process, const Inode& except);

}  // namespace wick::mount
