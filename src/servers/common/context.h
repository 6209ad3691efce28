// What a node hands to each of the system's servers that it hosts.
#pragma once

#include <memory>
#include <string>

#include "platform/disk.h"
#include "protocol/cluster.h"
#include "replica/replicas.h"
#include "wick/service.h"
#include "wick/session.h"

namespace wick {

struct ServerSettings {
  Duration retention = 24h;      // How long replaced and removed versions stay restorable.
  Duration repair_after = 1min;  // How long a server may be silent before its copies are made again.
  Duration job_memory = 168h;    // How long finished jobs are remembered.
  bool jobs_may_use_network = false;
};

struct ServerContext {
  Session& session;
  Disk& disk;
  const ClusterKeys& keys;
  ServerId self;
  Server& own_port;
  Replicas& replicas;
  ServerSettings settings;

  Loop& loop() const { return session.loop(); }
  Kernel& kernel() const { return session.kernel(); }
  // For a call with the server pass to whichever server leads the group.
  Via to_group(GroupId group, Instant deadline) const { return {deadline, keys.group_key(group).port}; }
};

// A server while it runs. It adds its machines and services when it is made, before `Replicas::start`. The
// node stops the replicas and `own_port` before it destroys these.
class Hosted {
 public:
  virtual ~Hosted() = default;
};

}  // namespace wick
