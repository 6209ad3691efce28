// Mounts on this machine's own folders, as opposed to a job's, which its sandbox makes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "wick/error.h"

namespace wick {

struct Attachment {
  int fuse_descriptor = -1;       // For `MountOptions`.
  std::shared_ptr<void> mounted;  // Dropping it unmounts the folder, if nobody else has.
};

// Unless `shared`, only this user can use the mount.
Result<Attachment> attach_mount(const std::filesystem::path& folder, bool shared);
// With `lazily`, those who are using it may finish first. It works even if nothing serves the mount any more.
Result<void> detach_mount(const std::filesystem::path& folder, bool lazily);

// Whether this process can still see the file system with that device number, in any folder.
bool is_mounted_here(dev_t device);

// Has Linux read further ahead in a mount's files. It lets only root do that, and otherwise nothing changes.
void widen_read_ahead(dev_t device);

struct PlaceInMount {
  std::string folder;  // Where the mount is on this machine.
  std::string root;    // What it shows of the name space.
  std::string path;    // In the name space, such as "/shots/a".
};

// Nothing unless the local path is inside a Wick mount.
std::optional<PlaceInMount> path_in_mount(const std::filesystem::path& local);

}  // namespace wick
