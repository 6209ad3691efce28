// What the members of all the groups on one server share.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "replica/host/cluster_version.h"
#include "replica/host/peers.h"
#include "replica/host/placement.h"
#include "replica/host/replicas.h"
#include "replica/host/unheard.h"
#include "replica/storage/reserve.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

struct MemberContext {
  Kernel& kernel;
  Loop& loop;
  const ClusterKeys& keys;
  ServerId self;
  ReplicaLimits limits;
  SharedStore& store;
  const Reserve& reserve;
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
  uint64_t era = 0;
  int64_t era_began = 0;  // By the wall clock. 0 if that is unknown.
  ClusterVersion version{self, limits.spoken()};
  // Since then this server has run, and has kept hearing from every other.
  Instant whole_since = kNever;
  // The groups whose leaders say that a witness has stopped the cluster, each with that one's address.
  std::map<GroupId, uint32_t> stopped_by = {};
};

}  // namespace wick::replica
