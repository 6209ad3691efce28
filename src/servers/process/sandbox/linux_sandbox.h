// The node's handle on one sandbox. Closing its socket ends the sandbox, and the node waits for none of that.
#pragma once

#include "servers/process/sandbox/core_table.h"
#include "servers/process/sandbox/linux_sandboxes.h"
#include "servers/process/sandbox/stock.h"

namespace wick::process {

// What a node's sandboxes share.
struct Workshop {
  LinuxLoop& loop;
  MountFactory mounts;
  CoreTable cores;
  Stock stock;
  Cgroups* cgroups;
};

// `socket` is from the stock.
std::unique_ptr<Sandbox> make_linux_sandbox(Workshop& workshop, Descriptor socket);

}  // namespace wick::process
