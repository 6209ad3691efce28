// Which names of a sealed tree Linux may keep for good, since they never change.
//
// A tree's top can be moved, removed, revoked or given another mode. So Linux asks about the top and about
// the names in it, which checks all that, and keeps only what lies deeper. Opens are still checked.
#pragma once

#include "mount/files/inodes.h"

namespace wick::mount {

// Everything in a sealed directory is marked as sealed, even a link to a directory that is not.
inline bool is_sealed_directory(const Inode& inode) {
  return inode.directory && inode.entry.sealed &&
         (inode.entry.home || (inode.parent && !inode.parent->entry.sealed));
}

// Whether the directory's names, absences and attributes may stay in Linux.
inline bool lies_in_sealed_tree(const Inode& directory) {
  return is_sealed_directory(directory) && directory.parent && is_sealed_directory(*directory.parent);
}

}  // namespace wick::mount
