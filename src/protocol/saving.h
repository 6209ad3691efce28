// How a job asks its mount for what `sync` and `syncfs` promise, since Linux passes neither on to FUSE.
#pragma once

#include <linux/ioctl.h>

namespace wick {

// An `ioctl` on any file or folder of a mount.
inline constexpr unsigned kSaveEverything = _IO('W', 0xc5);

}  // namespace wick
