// What a node hands to each of the system's servers that it hosts.
#pragma once

#include <memory>
#include <string>

#include "platform/disk.h"
#include "protocol/cluster.h"
#include "protocol/server_settings.h"
#include "replica/host/replicas.h"
#include "wick/service.h"
#include "wick/session.h"

namespace wick {

struct ServerContext {
  Session& session;
  Disk& disk;
  const ClusterKeys& keys;
  ServerId self;
  Server& own_port;
  Replicas& replicas;
  ServerSettings settings;  // This server's own. See shared_settings.h.
  std::string machine;      // As in `ServerRecord`.
  // The shortest retention that it has seen any server have since it started, as in the roster on its disk.
  std::shared_ptr<Duration> least_retention = std::make_shared<Duration>(settings.retention);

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
