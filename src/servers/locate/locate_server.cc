// Keeps this server's map right and spreads it. A server is the authority on its own address, machine and
// settings: whenever its map says anything else, it claims a higher version, and tells every peer directly.
#include "servers/locate/locate_server.h"

#include <spdlog/spdlog.h>

#include <set>

#include "client/locate/locator.h"
#include "client/locate/map_watch.h"
#include "servers/locate/finder.h"
#include "servers/locate/group_founder.h"
#include "servers/locate/table.schema.h"
#include "servers/locate/table_service.h"

namespace wick {
namespace {

constexpr Duration kAnnouncePatience = 1s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kComparePeriod = 1s;

class LocateServer final : public Hosted {
 public:
  explicit LocateServer(const ServerContext& context)
      : context_(context),
        locator_(context.session.locator()),
        map_changed_(context.loop()),
        table_(context.keys, [this](const proto::ClusterMap& roster) { learn_stored(roster); }),
        table_service_(context_),
        founder_(context_, map_changed_, [this] { return table_service_.inform_new_groups(); }),
        acquaintances_(context_),
        finder_(context_, acquaintances_, map_changed_),
        cluster_port_(context.kernel(), context.keys.cluster_key()),
        threads_(context.loop()) {
    Group& group = context.replicas.group(kLocateGroup);
    group.add_machine(MachineId::locate, table_, schema_of<locate::Command>);
    group.add_service(table_service_);
    group.while_leading([this, &group] { keep_table_current(group); });
    group.while_leading([this] { table_service_.spread_removals(); });
    group.while_leading([this] { founder_.run(); });
    cluster_port_.add(finder_);
    context.own_port.add(finder_);

    locator_.keep_to_era(context.replicas.era());
    context.replicas.on_new_era([this] { enter_era(); });
    learn_ports();
    announce_self();
    locator_.on_change([this](const proto::ClusterMap& map) { on_change(map); });
    on_change(*locator_.known());
    threads_.spawn([this] { keep_comparing(); });
  }

  ~LocateServer() override { locator_.on_change(nullptr); }

 private:
  void note_retentions(const proto::ClusterMap& map) const {
    for (const proto::ServerRecord& server : map.servers()) {
      const bool is_known = server.has_settings() || server.address_version() != 0;
      if (is_known && server.state() != proto::ServerRecord::GONE)
        *context_.least_retention = std::min(*context_.least_retention, ServerSettings::of(server).retention);
    }
  }

  void learn_stored(proto::ClusterMap roster) {
    note_retentions(roster);
    if (roster.version() > 0) {
      roster.set_era(context_.replicas.era());
      context_.replicas.complete(roster);
    }
    locator_.learn(roster);
  }

  // The roster in memory may have come from a server that is now kept out, so only the heirs' tables count.
  void enter_era() {
    locator_.keep_to_era(context_.replicas.era());
    threads_.spawn([this] {
      std::ignore = context_.replicas.group(kLocateGroup).read_stale([this](View& view) -> Result<void> {
        table_.reload(view);
        return {};
      });
    });
  }

  void learn_ports() {
    proto::ClusterMap ports;
    for (GroupId group = 0; group < kMostGroups; ++group) {
      ports.add_group_ports(context_.keys.group_key(group).port.wire());
    }
    ports.set_locate_key(std::string(view_of(context_.keys.group_key(kLocateGroup).public_key)));
    locator_.learn(ports);
  }

  bool is_true(const proto::ServerRecord& self) const {
    return self.address() == context_.kernel().address().packed() && self.machine() == context_.machine &&
           ServerSettings::of(self) == context_.settings;
  }

  // The new version is based on the wall clock. That only saves a second round, if this server has forgotten
  // its last version.
  void announce_self() {
    const auto map = locator_.known();
    const proto::ServerRecord* known = find_server(*map, context_.self);
    if (known == nullptr) return;
    proto::ClusterMap claim;
    proto::ServerRecord& self = *claim.add_servers();
    self.set_id(context_.self);
    self.set_address(context_.kernel().address().packed());
    self.set_machine(context_.machine);
    context_.settings.write_to(self);
    self.set_address_version(
        std::max<int64_t>(known->address_version() + 1, context_.loop().wall_time() / 1'000'000));
    locator_.learn(claim);
  }

  void warn_of_other_settings(const proto::ClusterMap& map) {
    for (const proto::ServerRecord& server : map.servers()) {
      // A server that has never announced itself is listed with the defaults.
      if (server.state() == proto::ServerRecord::GONE || server.address_version() == 0) continue;
      if (safest(context_.settings, ServerSettings::of(server)) == context_.settings) {
        overruled_by_.erase(server.id());
      } else if (overruled_by_.insert(server.id()).second) {
        spdlog::warn("{} last started with safer settings than this server's wick.toml has, and those count",
                     server.name());
      }
    }
  }

  void on_change(const proto::ClusterMap& map) {
    note_retentions(map);
    const proto::ServerRecord* self = find_server(map, context_.self);
    if (self != nullptr && !is_true(*self)) return announce_self();
    warn_of_other_settings(map);
    context_.replicas.set_roster(map);
    for (const proto::ServerRecord& peer : map.servers()) {
      if (peer.id() != context_.self && peers_.insert(peer.id()).second) {
        threads_.spawn([this, id = peer.id()] { keep_informed(id); });
      }
    }
    finder_.on_map_changed(map);
  }

  Result<proto::ClusterMap> compare_with(const proto::ServerRecord& peer, const proto::ClusterMap& map) {
    const Via via{context_.loop().now() + kAnnouncePatience, port_of(peer)};
    auto news =
        WICK_TRY(proto::FinderStub(context_.kernel()).announce(context_.keys.server_pass(), map, via));
    finder_.compare(news);
    return news;
  }

  // Nobody tells a server that has been expelled, or one that has forgotten what it was told. So each also
  // asks.
  void keep_comparing() {
    Loop& loop = context_.loop();
    for (;; loop.sleep_for(locator_.known()->version() == 0 ? kRetryPause : kComparePeriod)) {
      const auto map = locator_.known();
      const auto servers = present_servers(loop, *map);
      const auto peer = std::ranges::find_if(servers, [&](const proto::ServerRecord* server) {
        return server->id() != context_.self && context_.replicas.silence(server->id()) < kComparePeriod;
      });
      // The servers of the day that this one joined may all have gone, and then only its seeds can tell it.
      if (map->version() == 0) {
        std::ignore = locator_.refresh(loop.now() + kAnnouncePatience);
      } else if (peer != servers.end() && compare_with(**peer, *map)) {
        const Via via{loop.now() + kAnnouncePatience, port_of(**peer)};
        const auto few = proto::FinderStub(context_.kernel()).introduce(context_.keys.server_pass(), {}, via);
        if (few) acquaintances_.add(*few);
      }
    }
  }

  void keep_informed(ServerId id) {
    proto::MapQuery peer_has;
    while (true) {
      map_changed_.wait_for([&] { return is_ahead(*locator_.known(), peer_has); });
      const auto map = locator_.known();
      const proto::ServerRecord* peer = find_server(*map, id);
      if (peer == nullptr || peer->state() == proto::ServerRecord::GONE) break;
      finder_.try_rumour(*peer);
      if (const auto news = compare_with(*peer, *map)) peer_has = summary_of(*news);
      if (is_ahead(*map, peer_has)) context_.loop().sleep_for(kRetryPause);
    }
    peers_.erase(id);
  }

  // Stores the addresses, so that servers find each other again after they have all been down.
  void keep_table_current(Group& group) {
    while (true) {
      const auto stored =
          group.query([](View& view) -> Result<proto::ClusterMap> { return locate::roster(view); });
      if (stored) {
        proto::ClusterMap merged = *stored;
        proto::ClusterMap known = *locator_.known();
        known.clear_era();
        if (!merge_map(merged, known)) {
          map_changed_.wait();
          continue;
        }
        locate::Command command;
        command.set_format(locate::kFormat);
        *command.mutable_record_addresses() = std::move(known);
        if (group.commit(MachineId::locate, command.SerializeAsString(), {})) continue;
      }
      context_.loop().sleep_for(kRetryPause);
    }
  }

  ServerContext context_;
  Locator& locator_;
  Signal map_changed_;
  std::set<ServerId> peers_;
  std::set<ServerId> overruled_by_;
  locate::Table table_;
  locate::TableService table_service_;
  locate::GroupFounder founder_;
  locate::Acquaintances acquaintances_;
  locate::Finder finder_;
  Server cluster_port_;
  Threads threads_;
};

}  // namespace

std::unique_ptr<Hosted> host_locate(ServerContext& context) {
  return std::make_unique<LocateServer>(context);
}

bool has_left(const ServerContext& context) {
  if (!has_gone(*context.session.locator().known(), context.self)) return false;
  for (GroupId group = 0; group < context.replicas.groups(); ++group) {
    if (context.replicas.status(group).member) return false;
  }
  return true;
}

}  // namespace wick
