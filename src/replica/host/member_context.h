// What the members of all the groups on one server share.
#pragma once

#include <functional>
#include <vector>

#include "replica/host/peers.h"
#include "replica/host/placement.h"
#include "replica/host/replicas.h"
#include "replica/host/unheard.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

struct MemberContext {
  Kernel& kernel;
  Loop& loop;
  const ClusterKeys& keys;
  ServerId self;
  ReplicaLimits limits;
  SharedStore& store;
  Peers& peers;
  Timer& pump;       // Started when a group may have something to send or save.
  Semaphore copies;  // Limits how many snapshots are copied at one time.
  // How many groups this server has heard of. Its members of the others lie dormant.
  GroupId groups = kFoundedGroups;
  Placement placement = Placement(kMostGroups);
  std::vector<ServerId> gone = {};
  bool may_change_members = false;
  bool stopping = false;
  std::function<void(GroupId, ServerId)> on_new_leader = nullptr;
  size_t laggards = 0;  // Groups for which `awaits_laggard` held at the last tick.
  Unheard unheard = {};
};

}  // namespace wick::replica
