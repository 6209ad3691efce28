// The servers and groups of the cluster. A server that is gone stays listed, so that its id is never used
// again.
#include <algorithm>

#include "client/locate/cluster_map.h"
#include "protocol/server_ports.h"
#include "replica/skipped_numbers.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

using proto::ServerRecord;

constexpr std::string_view kRosterKey = "m";
constexpr int kFewestServers = 3;
constexpr int kMostServers = 256;

void store(Transaction& transaction, proto::ClusterMap& map) {
  map.set_version(map.version() + 1);
  map.clear_group_leaders();
  transaction.put(kRosterKey, map.SerializeAsString());
}

// Nodes may hold a later roster than this group, if it has gone back in time. A server that does may yet
// bring that back, so versions skip only when an operator makes a change.
void store_change(Transaction& transaction, proto::ClusterMap& map) {
  map.set_version(std::max(map.version(), skipped_numbers(transaction)));
  store(transaction, map);
}

std::string founders_key(GroupId group) { return "f" + big_endian(group); }

ServerRecord* present_server(proto::ClusterMap& map, std::string_view name) {
  for (ServerRecord& server : *map.mutable_servers()) {
    if (server.name() == name && server.state() != ServerRecord::GONE) return &server;
  }
  return nullptr;
}

}  // namespace

proto::ClusterMap roster(View& view) {
  return get_record<proto::ClusterMap>(view, kRosterKey).value_or(proto::ClusterMap());
}

proto::ClusterMap roster_in_force(View& view, const ClusterKeys& keys) {
  proto::ClusterMap map = roster(view);
  if (!keys.secret().is_changed()) return map;
  for (ServerRecord& server : *map.mutable_servers()) put_port_in_force(keys.secret(), server);
  for (int group = 0; group < std::min<int>(map.group_ports_size(), kMostGroups); ++group)
    map.set_group_ports(group, keys.group_key(group).port.wire());
  map.set_locate_key(std::string(view_of(keys.group_key(kLocateGroup).public_key)));
  return map;
}

void record_addresses(Transaction& transaction, const proto::ClusterMap& news) {
  proto::ClusterMap map = roster(transaction);
  const uint64_t version = map.version();
  if (!merge_map(map, news)) return;
  // A longer roster may have a lower version.
  map.set_version(std::max(map.version(), version));
  store(transaction, map);
}

Result<ServerRecord> add_server(Transaction& transaction, ServerRecord server) {
  proto::ClusterMap map = roster(transaction);
  WICK_TRY(Port::from_wire(server.port()));
  if (server.name().empty()) return fail(Code::invalid, "a server needs a name");
  if (present_server(map, server.name()) != nullptr ||
      std::ranges::count(map.servers(), server.port(), &ServerRecord::port) != 0) {
    return fail(Code::exists, "the cluster already has a server with that name or key");
  }
  if (map.servers_size() >= kMostServers)
    return fail(Code::too_large, "a cluster can list at most 256 servers");
  const ServerId last = std::ranges::max(map.servers(), {}, &ServerRecord::id).id();
  server.set_id(std::max<ServerId>(last, in_small_steps(skipped_numbers(transaction))) + 1);
  server.set_state(ServerRecord::ACTIVE);
  server.clear_address_version();
  *map.add_servers() = server;
  store_change(transaction, map);
  return server;
}

Result<ServerRecord> set_server_state(Transaction& transaction, const ServerRecord& change) {
  proto::ClusterMap map = roster(transaction);
  ServerRecord* server = present_server(map, change.name());
  if (server == nullptr) return fail(Code::not_found, "the cluster has no server of that name");
  if (!ServerRecord::State_IsValid(change.state())) return fail(Code::invalid, "there is no such state");
  server->set_state(change.state());
  if (std::ranges::count(map.servers(), ServerRecord::ACTIVE, &ServerRecord::state) < kFewestServers) {
    return fail(Code::invalid, "a cluster needs three active servers; add another first");
  }
  store_change(transaction, map);
  return *server;
}

Result<Founders> founders_of(View& view, GroupId group) {
  if (auto founders = get_record<Founders>(view, founders_key(group))) return *std::move(founders);
  return fail(Code::not_found, "the group is not being added");
}

void begin_groups(Transaction& transaction, const Command::BeginGroups& command) {
  proto::ClusterMap map = roster(transaction);
  if (command.groups_size() <= begun_groups(map)) return;
  for (int group = begun_groups(map); group < command.groups_size(); ++group)
    transaction.put(founders_key(group), command.groups(group).SerializeAsString());
  map.set_begun_groups(command.groups_size());
  store(transaction, map);
}

void mark_groups_open(Transaction& transaction, GroupId groups) {
  proto::ClusterMap map = roster(transaction);
  if (groups <= open_groups(map)) return;
  for (GroupId group = open_groups(map); group < groups; ++group) transaction.erase(founders_key(group));
  map.set_open_groups(groups);
  store(transaction, map);
}

}  // namespace wick::locate
