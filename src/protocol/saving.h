// How a job asks its mount for `sync`, `syncfs` and the `flock` of a folder, which Linux does not pass on to
// FUSE.
#pragma once

#include <linux/ioctl.h>

namespace wick {

// An `ioctl` on any file or folder of a mount.
inline constexpr unsigned kSaveEverything = _IO('W', 0xc5);
// An `ioctl` on a folder. The second argument of `flock` is added to it.
inline constexpr unsigned kLockFolder = _IO('W', 0xd0);
inline constexpr unsigned kFlockBits = 0xf;

}  // namespace wick
