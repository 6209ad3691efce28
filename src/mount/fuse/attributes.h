// An inode's attributes, as Linux is given them.
#pragma once

#include "mount/files/inodes.h"
#include "mount/fuse/fuse.h"

namespace wick::mount {

fuse_attr attributes_of(const Inodes& inodes, const Inode& inode);
uint32_t type_of(EntryKind kind);

}  // namespace wick::mount
