// Answers locate queries on any server, member of the locate group or not, with or without a majority. A
// server that has not had the roster yet, or has gone, sends callers on to another.
#pragma once

#include "protocol/locate.wick.h"
#include "replica/host/placement.h"
#include "servers/common/context.h"
#include "servers/locate/acquaintances.h"

namespace wick::locate {

class Finder final : public proto::FinderService {
 public:
  // It notifies `map_changed` whenever it is told of a change.
  Finder(const ServerContext& context, Acquaintances& acquaintances, Signal& map_changed)
      : FinderService(context.keys.mint()),
        context_(context),
        acquaintances_(acquaintances),
        map_changed_(map_changed),
        requests_(context.loop().counter("locate_requests_total")),
        leaders_changed_(context.loop()),
        next_look_(context.loop(), [this] { look_at_leaders(); }),
        next_news_(context.loop(), [this] { tell_of_successors(); }) {
    context.replicas.on_new_leader([this](GroupId group, ServerId leader) { note_leader(group, leader); });
  }

  void on_map_changed(const proto::ClusterMap& map);
  // Takes another server's map.
  void compare(const proto::ClusterMap& news);
  // Has the kernel try the address that a session has lately given for that server, if it is silent.
  void try_rumour(const proto::ServerRecord& server);

 private:
  struct Rumour {
    Address address;
    Instant expires;
  };

  // A caller that keeps asking for a group's leader, since no server can name one.
  struct Asker {
    Instant since;
    Instant expires = Instant::min();
    bool sent_on = false;  // By the last answer.
  };

  Result<void> verify(Call& /*call*/) override { return {}; }

  Result<proto::ClusterMap> get_map(Call& call, const proto::MapQuery& query) override;
  Result<proto::PortAddress> find(Call& call, const proto::PortQuery& query) override;
  Result<proto::ClusterMap> announce(Call& call, const proto::ClusterMap& news) override;
  Result<proto::LeaderNews> find_leaders(Call& call, const proto::LeaderQuery& query) override;
  Result<proto::Acquaintances> introduce(Call& call, const proto::Nothing& nothing) override;

  void note_rumours(const proto::MapQuery& query);
  Result<void> require_place_in_roster() const;
  bool is_in_touch() const;
  proto::ClusterMap map_with_leaders() const;
  proto::ClusterMap with_leaders(proto::ClusterMap map) const;
  void note_leader(GroupId group, ServerId leader);
  void tell_of_successors();
  bool has_new_leader(const proto::MapQuery& query) const;
  Duration wait_for_asker(Address from);
  Result<proto::LeaderNews> await_leaders(Address from, const proto::LeaderQuery& query);
  void look_at_leaders();

  const ServerContext& context_;
  Acquaintances& acquaintances_;
  Signal& map_changed_;
  int64_t& requests_;
  std::map<ServerId, Rumour> rumours_;
  uint64_t address_versions_ = 0;
  Instant last_compared_ = Instant::min();
  Instant last_return_;  // When a server, perhaps this one, was last heard to have started.
  // Each group's last known leader, even if it has fallen silent.
  std::array<ServerId, kMostGroups> last_leaders_{};
  std::array<ServerId, kMostGroups> successors_{};  // Those that took over from a silent leader, or 0.
  std::array<ServerId, kMostGroups> told_{};        // The successors that sessions may be told of so far.
  // Packed addresses, or 0. They are kept fresh only while callers may be waiting for a change.
  std::array<uint64_t, kMostGroups> leaders_{};
  std::map<uint64_t, Asker> askers_;  // By address, since its last news.
  replica::Placement succession_;     // The members of each group, in the order in which they campaign.
  std::array<std::optional<Instant>, kMostGroups>
      elected_;  // When this server heard of each latest election.
  Instant leaders_wanted_until_;
  Signal leaders_changed_;
  Timer next_look_;
  Timer next_news_;
};

}  // namespace wick::locate
