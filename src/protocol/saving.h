// How a job asks its mount for `sync`, `syncfs` and the `flock` of a folder, which Linux does not pass on to
// FUSE, and how the `wick` command asks about its caller's locks.
#pragma once

#include <linux/ioctl.h>

namespace wick {

// An `ioctl` on any file or folder of a mount.
inline constexpr unsigned kSaveEverything = _IO('W', 0xc5);
// Likewise. The servers confirm that file's locks, and it fails with ENOLCK if its caller has lost any lock.
inline constexpr unsigned kConfirmLocks = _IO('W', 0xc6);
// An `ioctl` on a folder. The second argument of `flock` is added to it.
inline constexpr unsigned kLockFolder = _IO('W', 0xd0);
inline constexpr unsigned kFlockBits = 0xf;
// The third argument of the preloaded library's own `flock`, which a job's filter of system calls lets
// through.
inline constexpr unsigned long kLibrarysLock = 0x7769'636b'6c6f'636b;

}  // namespace wick
