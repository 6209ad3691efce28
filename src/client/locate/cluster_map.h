// How copies of the cluster map converge. The roster comes whole from the newest version of the locate
// table; each server's address, machine and settings come from whoever has heard its latest announcement.
#pragma once

#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "protocol/group_counts.h"
#include "protocol/locate.pb.h"

namespace wick {

// True if the roster or an address changed. Hints about leaders are taken too, but do not count.
bool merge_map(proto::ClusterMap& map, const proto::ClusterMap& news);

// Sums a map up, so that a server can tell whether it has anything to add.
proto::MapQuery summary_of(const proto::ClusterMap& map);
bool is_ahead(const proto::ClusterMap& map, const proto::MapQuery& summary);

// The same, but it ignores a new version of the roster that only stores addresses which the other already
// has.
bool has_news(const proto::ClusterMap& map, const proto::MapQuery& summary);

// Null if there is none.
const proto::ServerRecord* find_server(const proto::ClusterMap& map, ServerId id);
// Only a committed record says so. A map that lacks the server is merely old.
bool has_gone(const proto::ClusterMap& map, ServerId id);

}  // namespace wick
