// A cluster draws a first address and a UDP port at random, which keeps it apart from others on the machine.
// From there its addresses only count up. After the founders, its nodes enter by tickets like any others.
#include "admin/local_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "admin/departure.h"
#include "admin/membership.h"
#include "client/connect/faults.h"
#include "client/connect/seeds.h"
#include "node/founding.h"
#include "node/local/admin_login.h"
#include "node/local/deployed.h"

namespace wick {
namespace {

// Below the range from which Linux gives clients their ports.
constexpr uint16_t kLowestUdpPort = 10000;
constexpr uint16_t kUdpPorts = 20000;
constexpr size_t kEnrolledAtOnce = 64;
constexpr Duration kEnrolTime = 30s;

Address next_address(Address last) {
  ++last.ip;
  while ((last.ip & 0xff) == 0 || (last.ip & 0xff) == 0xff) ++last.ip;
  return last;
}

Address last_address(std::span<const ListedNode> nodes) {
  return std::ranges::max(nodes, {}, &ListedNode::address).address;
}

std::string node_name(Role role, size_t index) { return fmt::format("{}{}", role_name(role).front(), index); }

std::map<Role, std::optional<uint32_t>> counts_of(const LocalShape& shape) {
  return {{Role::server, shape.servers},
          {Role::processor, shape.processors},
          {Role::workstation, shape.workstations}};
}

// The first `up` keeps its shape here until it has made every node.
Path unfinished_shape(const Folder& folder) { return folder.path / "shape.toml"; }

Fields fields_of(LocalShape& shape) {
  Fields fields;
  fields.optional("processors", shape.processors);
  fields.optional("workstations", shape.workstations);
  return fields;
}

Result<void> found_locally(LinuxLoop& loop, const Folder& folder, LocalShape shape) {
  Address address{
      static_cast<uint32_t>(127 << 24 | (1 + loop.random_below(250)) << 16 | loop.random_below(200) << 8),
      static_cast<uint16_t>(kLowestUdpPort + loop.random_below(kUdpPorts))};
  std::vector<NodeConfig> founders(*shape.servers);
  for (size_t index = 0; index < founders.size(); ++index) {
    const std::string name = node_name(Role::server, index);
    address = next_address(address);
    founders[index] = {name, Role::server, address, random_secret(loop)};
    founders[index].machine = name;
  }
  // This check comes first, because writing the faults file would mark somebody else's folder as made by
  // `wick up`.
  WICK_TRY(require_unused(folder, founders));
  WICK_TRY(reset_faults(folder.faults()));
  WICK_TRY(replace_file(unfinished_shape(folder), fields_of(shape).text(), Access::everyone));
  return found_cluster(loop, folder, founders, {.slots = shape.slots});
}

// The names of expelled nodes are not used again.
std::vector<ListedNode> missing_nodes(const Folder& folder, std::span<const ListedNode> nodes,
                                      const LocalShape& shape) {
  std::vector<ListedNode> missing;
  Address address = last_address(nodes);
  for (const auto& [role, wanted] : counts_of(shape)) {
    size_t count = std::ranges::count(nodes, role, &ListedNode::role);
    for (size_t index = 0; count < wanted.value_or(0); ++index) {
      const std::string name = node_name(role, index);
      if (is_present(folder.node_file(name)) || is_present(folder.expelled_mark(name))) continue;
      address = next_address(address);
      missing.push_back({{role, address}, name});
      ++count;
    }
  }
  return missing;
}

Result<void> enrol_locally(const Client& admin, const Folder& folder, const ListedNode& node) {
  Ticket ticket{node.role, node.name};
  if (node.role == Role::server) ticket.cluster_secret = WICK_TRY(read_cluster_secret(folder));
  if (node.role == Role::processor) {
    const auto issue = [&] { return issue_ticket(admin, folder, node.role, node.name); };
    auto issued = issue();
    // An earlier `up` was interrupted after it had issued this node's ticket and before it had made its
    // folder.
    if (!issued && issued.error().code == Code::exists && expel_node(admin, folder, node.name, node.role))
      issued = issue();
    ticket = WICK_TRY(issued);
    WICK_TRY(redeem_ticket(admin.session, ticket, admin.deadline()));
  }
  return enrol_node(admin.session, folder, ticket, node.address, node.name, admin.timeout);
}

Result<void> remember_local_servers(const Folder& folder) {
  std::vector<Address> servers;
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    if (node.role == Role::server) servers.push_back(node.address);
  }
  return remember_servers(folder, servers);
}

Result<void> enrol_all(LinuxLoop& loop, const Folder& folder, std::span<const ListedNode> missing) {
  const ClusterKeys keys(WICK_TRY(read_cluster_secret(folder)));
  const ClusterAddress cluster = WICK_TRY(find_cluster(keys.cluster_key().port, folder, {}));
  const auto session = WICK_TRY(Session::open(loop, cluster, {.address = {kObserverIp}}));
  Login login = founder_login(keys);
  login.admin_pass =
      WICK_TRY(present_founder_pass(*session, keys, ObjectKind::admin_pass, loop.now() + kEnrolTime));
  const Client admin{*session, login, kEnrolTime};
  // Servers are added first and one at a time, so that their ids are in the order of their names.
  const size_t servers = std::ranges::count(missing, Role::server, &ListedNode::role);
  for (size_t index = 0; index < servers; ++index) WICK_TRY(enrol_locally(admin, folder, missing[index]));
  WICK_TRY(parallel_for(loop, missing.size() - servers, kEnrolledAtOnce, [&](size_t index) {
    return enrol_locally(admin, folder, missing[servers + index]);
  }));
  return servers > 0 ? remember_local_servers(folder) : Result<void>();
}

}  // namespace

LocalShape with_defaults(const Folder& folder, LocalShape shape) {
  if (!is_present(folder.settings())) {
    return {shape.servers.value_or(3), shape.processors.value_or(4), shape.workstations.value_or(1),
            shape.slots.value_or(4), shape.disks};
  }
  LocalShape first;
  if (!fields_of(first).read(unfinished_shape(folder))) return shape;
  if (!shape.processors) shape.processors = first.processors;
  if (!shape.workstations) shape.workstations = first.workstations;
  return shape;
}

Result<void> prepare_local_cluster(LinuxLoop& loop, const Folder& folder, const LocalShape& shape) {
  if (!route_to({kObserverIp, kLowestUdpPort})) {
    return fail(Code::unavailable, "the loopback interface is down; bring it up with `ip link set lo up`");
  }
  if (!is_present(folder.settings())) return found_locally(loop, folder, shape);
  WICK_TRY(require_local_cluster(folder));
  const size_t servers = std::ranges::count(WICK_TRY(list_nodes(folder)), Role::server, &ListedNode::role);
  if (servers == 0) return fail(Code::not_found, fmt::format("{} holds no servers", folder.nodes().string()));
  if (shape.servers.value_or(servers) < servers) {
    return fail(Code::invalid,
                fmt::format("the cluster in {} has {} servers; `wick server retire` takes one away",
                            folder.path.string(), servers));
  }
  if (!shape.slots || WICK_TRY(read_settings(folder)).slots == shape.slots) return {};
  return change_setting(folder, "slots", to_toml(*shape.slots));
}

Result<size_t> add_local_nodes(LinuxLoop& loop, const Folder& folder, const LocalShape& shape) {
  const auto missing = missing_nodes(folder, WICK_TRY(list_nodes(folder)), shape);
  if (!missing.empty()) WICK_TRY(enrol_all(loop, folder, missing));
  ::unlink(unfinished_shape(folder).c_str());
  return missing.size();
}

Result<std::vector<ListedNode>> local_nodes(const Folder& folder, const LocalShape& shape) {
  std::vector<ListedNode> wanted;
  auto room = counts_of(shape);
  for (ListedNode& node : WICK_TRY(list_nodes(folder))) {
    std::optional<uint32_t>& left = room[node.role];
    if (left == 0) continue;
    if (left) --*left;
    wanted.push_back(std::move(node));
  }
  return wanted;
}

Result<void> move_local_nodes(const Folder& folder, std::span<ListedNode> nodes) {
  WICK_TRY(require_local_cluster(folder));
  Address address = last_address(WICK_TRY(list_nodes(folder)));
  for (ListedNode& node : nodes) {
    node.address = address = next_address(address);
    WICK_TRY(replace_file(folder.node_file(node.name), toml_text<NodeFile>(node), Access::everyone));
  }
  return remember_local_servers(folder);
}

Result<void> require_local_cluster(const Folder& folder) {
  WICK_TRY(read_settings(folder));
  if (is_made_by_up(folder)) return {};
  return fail(Code::denied,
              fmt::format("the cluster in {} is deployed, and this is only for one made by `wick up`",
                          folder.path.string()));
}

}  // namespace wick
