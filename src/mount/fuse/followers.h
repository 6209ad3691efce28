// Lets a program that has a log open follow it as other machines add to it.
//
// `tail -F` opens the name again, but keeps its old descriptor if `st_ino` is the same. So the old inode
// grows into the new version, provided that this leaves every byte that it had as it was.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// For a saved version that is being opened. Blocks.
void extend_older_versions(Tree& tree, const Inode& opened);

}  // namespace wick::mount
