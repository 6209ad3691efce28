// The small read-only root from which sandboxes start. It is kept in a mount namespace of its own, so that a
// sandbox copies only its mounts, however many the machine has.
#pragma once

#include "servers/process/sandbox/launcher.h"
#include "servers/process/sandbox/machine_view.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

// What root's jobs run as. No distribution hands it out; a daemon that runs as `nobody` could trace its
// peers.
inline constexpr Identity kJobAccount{65533, 65533};

struct JobRoot {
  // For the launcher. The folder of segments passes on from the root that this one replaces, if any.
  // The GPUs' files are kept in it, where no job sees them.
  static Result<JobRoot> build(const LauncherOptions& options, const MachineView& view,
                               const GpuFiles& gpu_files, const JobRoot* previous);

  // Gives the calling process a copy.
  Result<void> enter() const;

  Descriptor mount_namespace;
  Descriptor proc;  // Writable, unlike the one that a job sees.
  Descriptor segments;
  bool changes_identity = false;  // Whether the launcher may become `kJobAccount`.
};

}  // namespace wick::process
