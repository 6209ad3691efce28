#include "client/locate/cluster_map.h"

#include <tuple>
#include <utility>

#include "protocol/server_settings.h"

namespace wick {
namespace {

constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

bool take_newer_addresses(proto::ClusterMap& map, const proto::ClusterMap& other) {
  bool changed = false;
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    const proto::ServerRecord* rival = find_server(other, server.id());
    if (rival == nullptr || std::pair(rival->address_version(), rival->address()) <=
                                std::pair(server.address_version(), server.address())) {
      continue;
    }
    server.set_address(rival->address());
    if (!rival->machine().empty()) server.set_machine(rival->machine());
    ServerSettings::of(*rival).write_to(server);
    server.set_address_version(rival->address_version());
    changed = true;
  }
  return changed;
}

// A server that runs alone on an old disk raises its old roster's version at each start. But rosters only
// grow, so the longer is the later. That fails only once an operator has changed one that went back in time,
// and its version has then skipped a billion or more.
bool is_later_roster(const proto::ClusterMap& one, const proto::ClusterMap& other) {
  constexpr int kBitsBelowASkip = 30;
  const auto age = [](const proto::ClusterMap& map) {
    return std::tuple(map.version() > 0, map.era(), map.version() >> kBitsBelowASkip, map.servers_size(),
                      map.version());
  };
  return one.version() > 0 && age(one) > age(other);
}

}  // namespace

bool merge_map(proto::ClusterMap& map, const proto::ClusterMap& news) {
  bool changed = false;
  if (is_later_roster(news, map) || (map.servers().empty() && !news.servers().empty())) {
    const proto::ClusterMap old = map;
    map.set_version(news.version());
    map.set_era(news.era());
    *map.mutable_servers() = news.servers();
    map.set_begun_groups(news.begun_groups());
    map.set_open_groups(news.open_groups());
    take_newer_addresses(map, old);
    changed = true;
  } else {
    changed = take_newer_addresses(map, news);
  }
  // A roster that 0.1.0 stored has the ports of only the first groups.
  if (news.group_ports_size() >= map.group_ports_size()) *map.mutable_group_ports() = news.group_ports();
  if (!news.group_leaders().empty()) *map.mutable_group_leaders() = news.group_leaders();
  if (!news.group_successors().empty()) *map.mutable_group_successors() = news.group_successors();
  if (!news.locate_key().empty()) map.set_locate_key(news.locate_key());
  return changed;
}

proto::MapQuery summary_of(const proto::ClusterMap& map) {
  proto::MapQuery summary;
  summary.set_version(map.version());
  summary.set_era(map.era());
  summary.set_states(map.open_groups());
  for (const proto::ServerRecord& server : map.servers()) {
    summary.set_address_versions(summary.address_versions() + server.address_version());
    summary.set_states(summary.states() * kOddMultiplier + server.state() + 1);
  }
  return summary;
}

bool is_ahead(const proto::ClusterMap& map, const proto::MapQuery& summary) {
  const proto::MapQuery own = summary_of(map);
  if (own.era() != summary.era()) return own.era() > summary.era();
  return own.version() > summary.version() || own.address_versions() > summary.address_versions();
}

bool has_news(const proto::ClusterMap& map, const proto::MapQuery& summary) {
  const proto::MapQuery own = summary_of(map);
  if (own.era() != summary.era()) return own.era() > summary.era();
  return (own.version() > summary.version() && own.states() != summary.states()) ||
         own.address_versions() > summary.address_versions();
}

const proto::ServerRecord* find_server(const proto::ClusterMap& map, ServerId id) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.id() == id) return &server;
  }
  return nullptr;
}

bool has_gone(const proto::ClusterMap& map, ServerId id) {
  const proto::ServerRecord* server = find_server(map, id);
  return server != nullptr && server->state() == proto::ServerRecord::GONE;
}

}  // namespace wick
