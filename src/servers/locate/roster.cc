// The servers of the cluster. One that is gone stays listed, so that its id is never used again.
#include <algorithm>

#include "client/cluster_map.h"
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

void record_addresses(Transaction& transaction, const proto::ClusterMap& news) {
  proto::ClusterMap map = roster(transaction);
  if (merge_map(map, news)) store(transaction, map);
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
  server.set_id(std::ranges::max(map.servers(), {}, &ServerRecord::id).id() + 1);
  server.set_state(ServerRecord::ACTIVE);
  server.clear_address_version();
  *map.add_servers() = server;
  store(transaction, map);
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
  store(transaction, map);
  return *server;
}

}  // namespace wick::locate
