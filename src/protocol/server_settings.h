// What an administrator can set for the system's servers.
#pragma once

#include "wick/time.h"

namespace wick {

struct ServerSettings {
  Duration retention = 24h;      // How long replaced and removed versions stay restorable.
  Duration repair_after = 1min;  // How long a server may be silent before its copies are made again.
  Duration job_memory = 168h;    // How long finished jobs are remembered.
  bool jobs_may_use_network = false;

  bool operator==(const ServerSettings&) const = default;
};

}  // namespace wick
