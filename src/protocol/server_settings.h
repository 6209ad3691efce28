// What an administrator can set for the system's servers. Each server reads its own wick.toml, so they may
// differ, and then the safest value of each counts.
#pragma once

#include "protocol/common.pb.h"
#include "wick/time.h"

namespace wick {

struct ServerSettings {
  Duration retention = 24h;      // How long replaced and removed versions stay restorable.
  Duration repair_after = 1min;  // How long a server may be silent before its copies are made again.
  Duration job_memory = 168h;    // How long finished jobs are remembered.
  bool jobs_may_use_network = false;

  static ServerSettings of(const proto::SharedSettings& message);
  static ServerSettings of(const proto::ServerRecord& server);
  proto::SharedSettings message() const;
  void write_to(proto::ServerRecord& server) const;

  bool operator==(const ServerSettings&) const = default;
};

ServerSettings safest(const ServerSettings& one, const ServerSettings& other);
// Every server that has not gone counts, whether or not it runs.
ServerSettings safest(ServerSettings own, const proto::ClusterMap& map);

}  // namespace wick
