// Which of the mount's files a process has. Linux tells a mount of no `fork`, so only /proc knows.
#pragma once

#include <set>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

// A process that cannot be looked at is taken to have every file.
struct Possessions {
  bool has_open(const Inode& inode) const { return unsure || open.contains(inode.number); }
  bool has_mapped(const Inode& inode) const { return unsure || mapped.contains(inode.number); }
  bool may_write(const Inode& inode) const { return has_mapped(inode) || writable.contains(inode.number); }

  // These are inode numbers. Only shared mappings count.
  std::set<uint64_t> open, writable, mapped;
  bool unsure = false;
};

// All that any of the processes has now. Blocks.
Possessions possessions_of(const Tree& tree, const std::set<pid_t>& processes);

}  // namespace wick::mount
