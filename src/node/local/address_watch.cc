#include "node/local/address_watch.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "client/connect/faults.h"
#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "node/local/deployed.h"
#include "node/local/node_process.h"
#include "node/local/twins.h"
#include "platform/linux/programs.h"

namespace wick {
namespace {

constexpr Duration kLookInterval = 500ms;
constexpr Duration kProbePatience = 2s;

bool reaches_a_server(Loop& loop, uint32_t own_ip, const ClusterAddress& cluster) {
  const auto session = Session::open(loop, cluster, {.address = {own_ip}});
  return session && (*session)->locator().map(loop.now() + kProbePatience);
}

// Another interface must prove itself. Otherwise a short outage of the cluster's network would move the node
// for good to whichever network has the default route.
std::optional<uint32_t> successor_of(Node& node, const NodeConfig& config, const std::string& interface) {
  ClusterAddress cluster = config.cluster;
  std::ranges::copy(server_addresses(*node.session().locator().known()), std::back_inserter(cluster.seeds));
  const auto has_route = [](const Address& server) { return !is_loopback(server.ip) && route_to(server); };
  // A name server may be slow, so it is asked only if the whole network has changed.
  for (const SeedSource& source : config.cluster.sources) {
    if (std::ranges::any_of(cluster.seeds, has_route)) break;
    std::ranges::copy(source(node.session().loop()).value_or(std::vector<Address>()),
                      std::back_inserter(cluster.seeds));
  }
  std::set<uint32_t> own_ips;
  for (const Address& server : cluster.seeds) {
    if (const auto route = route_to(server); route && !is_loopback(server.ip)) own_ips.insert(route->own_ip);
  }
  own_ips.erase(config.address.ip);
  for (const uint32_t ip : own_ips) {
    if (interface_with(ip) == interface || reaches_a_server(node.session().loop(), ip, cluster)) return ip;
  }
  return std::nullopt;
}

Result<void> record_move(const Folder& folder, const std::string& name, const NodeFile& moved) {
  WICK_TRY(check_free(moved.address));
  NodeFile file = WICK_TRY(read_node_file(folder, name));
  file.address = moved.address;
  file.former_addresses = moved.former_addresses;
  return replace_file(folder.node_file(name), toml_text(file), Access::everyone);
}

}  // namespace

AddressWatch::AddressWatch(bool has_cgroup) : has_cgroup_(has_cgroup) {
  ::getrlimit(RLIMIT_NOFILE, &descriptors_);
}

void AddressWatch::run(Node& node, const Folder& folder, const NodeConfig& config) const {
  Loop& loop = node.session().loop();
  const std::string interface = interface_with(config.address.ip);
  const auto is_gone = [&] { return !check_free({config.address.ip}); };
  std::string complaint;
  NodeFile file;
  loop.offload([&] { file = read_node_file(folder, config.name).value_or(NodeFile()); });
  file.address = config.address;
  for (bool was_gone = false;; loop.sleep_for(kLookInterval)) {
    std::optional<NodeFile> moved =
        back_on_former_network(file, server_addresses(*node.session().locator().known()));
    if (!moved) {
      // It takes two looks, since renewing a DHCP lease may remove the address for a moment.
      if (!std::exchange(was_gone, is_gone()) || !was_gone) continue;
      const std::optional<uint32_t> ip = successor_of(node, config, interface);
      if (!ip || !is_gone()) continue;
      moved.emplace(file).address.ip = *ip;
    }
    Result<void> recorded;
    std::vector<Address> servers = server_addresses(*node.session().locator().known());
    std::ranges::replace(servers, config.address, moved->address);
    loop.offload([&] {
      recorded = record_move(folder, config.name, *moved);
      // This spares the next start its search for a twin, which a server that was running cannot have.
      if (!recorded || config.role != Role::server) return;
      std::ignore = remember_servers(folder, servers);
      note_running_move(folder, config, moved->address);
    });
    if (recorded) {
      spdlog::info("moving from {} to {}", config.address.text(), moved->address.text());
      start_afresh(folder, config.name);
    }
    if (std::exchange(complaint, recorded.error().message) != recorded.error().message)
      spdlog::warn("cannot follow the machine to its new address: {}", complaint);
  }
}

// No clean-up is needed, since whatever must survive a crash is on the disk already.
void AddressWatch::start_afresh(const Folder& folder, const std::string& node) const {
  hand_lock_on(folder, node);
  if (!has_cgroup_) {
    // An earlier move leaves its launcher of jobs behind as a dead child.
    ::waitpid(-1, nullptr, WNOHANG);
    ::setrlimit(RLIMIT_NOFILE, &descriptors_);
    spdlog::error("{}", become_program("wick", node_arguments(folder, node)).error().message);
  }
  ::_exit(1);
}

}  // namespace wick
