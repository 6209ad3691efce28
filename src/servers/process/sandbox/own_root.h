// A sandbox's own top-level folder, and the submitter's mounts in it.
//
// Build tools and scenes record absolute paths, so the name space must be at the same paths in a job as where
// the job was submitted. Each is a bind mount of /wick: `getcwd` and `realpath` would see through a symlink.
#pragma once

#include <map>
#include <string>

#include "servers/process/plan.pb.h"
#include "wick/error.h"

namespace wick::process {

// Replaces the root that all sandboxes share with a copy of its top level, in which the keeper can make
// folders. Call it before there is a job.
Result<void> enter_own_root();

// Makes a mount point for each path, and binds its source there.
Result<void> bind_at_new_places(const std::map<std::string, std::string>& sources);

// Mounts the plan's folders, and makes the root read-only. Call it after every other mount.
Result<void> finish_own_root(const proto::Plan& plan);

}  // namespace wick::process
