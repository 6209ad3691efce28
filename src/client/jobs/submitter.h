// What a job takes over from the process that submits it, so that a command means on the pool what it means
// here: the environment, the umask, the resource limits, the user, and the paths at which the name space is
// mounted.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "platform/linux/mount_table.h"
#include "wick/jobs.h"

namespace wick {

// What a mount of that directory is called in the machine's table of mounts. It gives no authority.
std::string mount_source(const Capability& root);
// A sandbox is made before its job is known, so this variable has the proper name of its mount.
inline constexpr const char* kMountVariable = "WICK_MOUNT";

struct Submitter {
  static Submitter this_process();
  // Only its working directory and mounts, which any thread may read.
  static Submitter whereabouts();

  // The mounts of `root` that a job can be shown. The one that holds the working directory comes first, and
  // then the newest.
  std::vector<MountedFolder> mounts_of(const Capability& root) const;
  // Whether the working directory is in a mount of any name space, or may be.
  bool is_in_mount() const;
  // The working directory's path under `root`, as Linux last knew it. Nothing if it is not in a mount of
  // `root`.
  std::optional<std::string> directory_under(const Capability& root) const;
  // The environment, less what belongs to this machine, its desktop or Wick. A folder such as $HOME belongs
  // to this machine unless it lies in one of `shown`.
  std::vector<std::string> portable_environment(std::span<const MountedFolder> shown) const;
  // The values of HOME, TMPDIR and the like.
  std::vector<std::string> named_folders() const;
  // Who owns the files of the first of `shown`, or with none, who this process is.
  proto::ProcessOwner owner(std::span<const MountedFolder> shown) const;
  std::optional<std::string> variable(std::string_view name) const;

  std::vector<std::string> environment = {};  // NAME=VALUE
  std::string time_zone = {};                 // The machine's, if it is known.
  uint32_t umask = 022;
  std::vector<proto::ResourceLimit> resource_limits = {};
  std::filesystem::path directory;  // Without symlinks. Empty if it has been removed or unmounted.
  uint64_t directory_inode = 0;
  std::string directory_mount = {};  // Its `MountRecord::id`.
  std::vector<MountRecord> mounts;
};

}  // namespace wick
