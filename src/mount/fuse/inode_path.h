// An inode's path from the mount's root, with no slash at its start, for use as a hint.
#pragma once

#include "mount/files/inodes.h"

namespace wick::mount {

// Gives nothing if the inode is very deep, or if it or a directory above it no longer has a name.
inline std::optional<std::string> path_of(const Inode& inode) {
  const Inode* top = &inode;
  for (size_t depth = 0; top->parent && depth < kDeepestHinted; ++depth) top = top->parent.get();
  if (top->id != kRootId) return std::nullopt;
  return inode.parent ? Place{inode.parent, inode.entry.name}.path().substr(1) : "";
}

}  // namespace wick::mount
