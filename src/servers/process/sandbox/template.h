// What the launcher prepares, and every sandbox inherits.
#pragma once

#include <cstdint>
#include <optional>

#include "servers/process/sandbox/job_root.h"
#include "servers/process/sandbox/syscall_filter.h"

namespace wick::process {

struct Template {
  static Result<Template> build(const LauncherOptions& options, const GpuFiles& gpu_files);
  // Builds the root again if the machine has changed. After an error no sandbox may be made from it.
  Result<void> refresh(const LauncherOptions& options);

  // Who jobs are outside their user namespace.
  Identity outside() const { return root.changes_identity ? kJobAccount : own; }

  std::optional<MachineView> view;  // The one that `root` shows; nothing while that is out of date.
  JobRoot root;
  uint32_t edition = 0;  // Rises with each new root.
  Identity own;
  GpuFiles gpu_files;
  Descriptor fuse_device;  // A handle only; jobs have no /dev/fuse.
  SyscallFilter filter;
  SyscallFilter pinning_filter;
  SyscallFilter metering_filter;
  SyscallFilter locking_filter;
};

}  // namespace wick::process
