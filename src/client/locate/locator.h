// Finds ports. The system's own are all in the cluster map, which one query refreshes; any other port is
// asked for by itself. Any server answers, since a wrong address only costs a failed handshake.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/locate/cluster_map.h"
#include "client/locate/points.h"
#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "wick/kernel.h"
#include "wick/login.h"

namespace wick {

class Locator : public Resolver {
 public:
  static std::unique_ptr<Locator> create(Kernel& kernel, const ClusterAddress& cluster);

  // Blocks only the first time. The map is kept fresh in the background.
  virtual Result<std::shared_ptr<const proto::ClusterMap>> map(Instant deadline) = 0;
  // What is known now, which may be nothing.
  virtual std::shared_ptr<const proto::ClusterMap> known() const = 0;
  // Asks a server now. Its map may be no newer.
  virtual Result<std::shared_ptr<const proto::ClusterMap>> refresh(Instant deadline) = 0;
  // If the map lacks that server, asks one server after another for a map that lists it. It still lacks the
  // server if none of them has heard of it.
  virtual Result<std::shared_ptr<const proto::ClusterMap>> map_listing(ServerId server, Instant deadline) = 0;
  virtual Result<Port> group_port(GroupId group, Instant deadline) = 0;
  // The group whose port this is; nothing for any other port, or before the first map.
  virtual std::optional<GroupId> group_at(const Port& port) const = 0;

  // Whether calls to the group have lately met silence, although another server says that it has that leader.
  virtual bool has_silent_leader(GroupId group) const = 0;
  // Blocks until that is next said.
  virtual GroupId await_silent_leader() = 0;

  virtual Points& points() = 0;
  // From now on the session shows a point whenever a server restarts, and renews it now and then. So it is a
  // witness even while it is idle.
  virtual void bear_witness() = 0;

  // For `MapQuery::token`.
  virtual uint64_t token() const = 0;
  // Takes a token which tells the servers that this session is a node's, and so will last.
  virtual void take_nodes_token() = 0;
  static bool is_nodes_token(uint64_t token) { return (token & kMarkOfANode) == kMarkOfANode; }
  static constexpr uint64_t kMarkOfANode = 0xff;

  // From now on every call shows this pass, as `SessionOptions::pass` says.
  virtual void present(const Capability& pass) = 0;
  virtual void present_attempt(uint64_t epoch) = 0;

  // Merges a map that came some other way. Servers start from their own settings like this.
  virtual void learn(const proto::ClusterMap& map) = 0;
  // Calls the groups where an earlier session found their leaders, without waiting for a map.
  virtual void presume(const proto::ClusterMap& earlier) = 0;
  // For a server, which takes no roster from another era than its data's. It gives up any that it has.
  virtual void keep_to_era(uint64_t era) = 0;
  // `watcher` must not block, and must stay valid until it is replaced.
  virtual void on_change(std::function<void(const proto::ClusterMap&)> watcher) = 0;
  // Tells further kernels of the session where a server has moved, as its own is told. `hint` is like
  // `watcher`.
  virtual void on_move(std::function<void(const Port&, Address)> hint) = 0;
};

}  // namespace wick
