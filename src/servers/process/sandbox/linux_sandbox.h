// The node's handle on one sandbox. Closing its socket ends the sandbox, and the node waits for none of that.
#pragma once

#include "servers/process/sandbox/core_table.h"
#include "servers/process/sandbox/linux_sandboxes.h"
#include "servers/process/sandbox/spare_sandboxes.h"

namespace wick::process {

// What a node's sandboxes share.
struct SandboxContext {
  LinuxLoop& loop;
  MountFactory mounts;
  CoreTable cores;
  LauncherLine& launcher;
  SpareSandboxes spares;
  Cgroups* cgroups;
  GpuTable& gpus;
  std::vector<std::string> licence_servers;
};

// Never blocks.
Result<std::unique_ptr<Sandbox>> make_linux_sandbox(SandboxContext& context, bool network);

}  // namespace wick::process
