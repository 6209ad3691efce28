// The one exception to "one version, one inode": a lock's taker must see what the last holder wrote.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Makes the inode stand for its file's present version, unless the name has gone to another file. Blocks.
Result<void> refresh(Tree& tree, Inode& inode);
// The same for the files that the process has open for writing, and has not changed. Its lock may guard them.
Result<void> refresh_open_drafts(Tree& tree, pid_t process);

// Machines that create a file at once each make up an inode number for it, but must lock the same one. So a
// new file is named before it is locked, and whoever loses that race takes the winner's file. Blocks.
Result<void> give_stored_number(Tree& tree, Inode& inode);

}  // namespace wick::mount
