// Mounts on this machine's own folders, as opposed to a job's, which its sandbox makes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "platform/linux/mount_table.h"
#include "wick/error.h"

namespace wick {

struct Attachment {
  int fuse_descriptor = -1;       // For `MountOptions`.
  std::shared_ptr<void> mounted;  // Dropping it unmounts the folder, if nobody else has.
  MountRecord place;
};

// `source` is its name in the machine's table of mounts. Unless `shared`, only this user can use the mount.
Result<Attachment> attach_mount(const std::filesystem::path& folder, const std::string& source, bool shared);
// With `lazily`, those who are using it may finish first. It works even if nothing serves the mount any more.
Result<void> detach_mount(const std::filesystem::path& folder, bool lazily);
// Lazily detaches that very mount, wherever it is by now, and never another that has taken its folder.
void detach_own_mount(const MountRecord& own);

// Whether this process can still see the file system with that device number, in any folder.
bool is_mounted_here(dev_t device);

// Has Linux read further ahead in a mount's files. Only root may do that, so for anyone else it does nothing.
void widen_read_ahead(dev_t device);

bool is_wick_mount(const std::filesystem::path& folder);

}  // namespace wick
