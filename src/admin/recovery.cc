#include "admin/recovery.h"

#include "admin/membership.h"
#include "admin/supervise.h"
#include "client/connect/faults.h"
#include "node/local/node_process.h"

namespace wick {
namespace {

// They tell of all the others.
Result<std::vector<proto::ServerRecord>> servers_in(const Folder& folder) {
  std::vector<proto::ServerRecord> servers;
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    if (node.role != Role::server) continue;
    const NodeConfig config = WICK_TRY(read_node_config(folder, node.name));
    servers.insert(servers.begin(), config.peers.begin(), config.peers.end());
    servers.push_back(config.server_record());
  }
  return servers;
}

Result<void> start_own(LinuxLoop& loop, const Folder& folder, std::span<const std::string> names) {
  std::vector<ListedNode> stopped = WICK_TRY(list_nodes(folder));
  std::erase_if(stopped, [&](const ListedNode& node) {
    return node.role != Role::server || std::ranges::count(names, node.name) == 0 ||
           node_pid(folder, node.name);
  });
  if (!stopped.empty()) WICK_TRY(start_nodes(loop, folder, stopped, Goal::nodes_ready, loop.now()));
  return {};
}

// No built-in fault touches it.
Result<std::unique_ptr<Kernel>> open_kernel(LinuxLoop& loop, const Folder& folder) {
  WICK_TRY(obey_faults(loop, std::nullopt));
  return Kernel::open(loop, {is_made_by_up(folder) ? kObserverIp : 0});
}

}  // namespace

Result<replica::RecoveryPlan> recover_servers(
    LinuxLoop& loop, const Folder& folder, std::span<const std::string> names, Duration patience,
    const std::function<Result<void>(const replica::RecoveryPlan&)>& approve) {
  const ClusterKeys keys(WICK_TRY(read_cluster_secret(folder)));
  WICK_TRY(start_own(loop, folder, names));
  const auto kernel = WICK_TRY(open_kernel(loop, folder));
  replica::RecoveryPlanner planner(*kernel, keys, WICK_TRY(servers_in(folder)));
  replica::RecoveryPlan plan = WICK_TRY(planner.plan(names, loop.now() + patience));
  WICK_TRY(approve(plan));
  WICK_TRY(planner.carry_out(plan, loop.now() + patience));
  return plan;
}

Result<void> excuse_witness(LinuxLoop& loop, const Folder& folder, uint32_t ip, Duration patience) {
  const ClusterKeys keys(WICK_TRY(read_cluster_secret(folder)));
  const auto kernel = WICK_TRY(open_kernel(loop, folder));
  return replica::RecoveryPlanner(*kernel, keys, WICK_TRY(servers_in(folder)))
      .excuse(ip, loop.now() + patience);
}

}  // namespace wick
