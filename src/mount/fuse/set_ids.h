// A write, a truncation or a `chown` takes away a file's set-user-ID and set-group-ID bits.
//
// Linux leaves that to the mount, since it would otherwise ask for an extended attribute before every write.
// For a write it sends a SETATTR that changes nothing, and only if the file has such a bit.
#pragma once

#include <sys/stat.h>

#include "mount/files/inodes.h"

namespace wick::mount {

// Adds that change of mode to a SETATTR that calls for it.
inline void drop_set_ids(const Inode& inode, bool is_privileged, struct stat& values, int& which) {
  constexpr int kOwner = FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID;
  constexpr int kOthers = FUSE_SET_ATTR_SIZE | FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;
  const uint32_t mode = inode.entry.mode;
  const uint32_t bits = mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
  const bool calls_for_it = (which & kOwner) != 0 || (which & kOthers) == 0 ||
                            ((which & FUSE_SET_ATTR_SIZE) != 0 && !is_privileged);
  if (bits == 0 || !inode.is(EntryKind::file) || (which & FUSE_SET_ATTR_MODE) != 0 || !calls_for_it) return;
  values.st_mode = mode & ~bits;
  which |= FUSE_SET_ATTR_MODE;
}

}  // namespace wick::mount
