// How many groups a cluster's map says there are, with `locate` and `run`. A map may be behind, so whoever
// must reach every group uses `for_each_name_group`.
#pragma once

#include <algorithm>

#include "protocol/cluster.h"
#include "protocol/common.pb.h"

namespace wick {

// Those that may be given directories and files.
inline GroupId open_groups(const proto::ClusterMap& map) {
  return std::clamp<uint32_t>(map.open_groups(), kFoundedGroups, kMostGroups);
}

// This also counts the groups that are still being added.
inline GroupId begun_groups(const proto::ClusterMap& map) {
  return std::clamp<uint32_t>(map.begun_groups(), kFoundedGroups, kMostGroups);
}

}  // namespace wick
