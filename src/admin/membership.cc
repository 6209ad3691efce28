// A server is a member of the cluster if the roster lists it, and a processor if it has an account.
#include "admin/membership.h"

#include <fmt/format.h>

#include <csignal>

#include "admin/supervise.h"
#include "admin/survey.h"
#include "client/connect/admin.h"
#include "client/connect/seeds.h"
#include "client/locate/locator.h"
#include "node/founding.h"

namespace wick {
namespace {

using proto::ServerRecord;

constexpr Duration kSurveyInterval = 250ms;

std::string processor_account(const std::string& name) { return "processor:" + name; }

Result<std::optional<ServerRecord>> server_named(Session& session, const std::string& name,
                                                 Instant deadline) {
  const auto map = WICK_TRY(session.locator().refresh(deadline));
  for (const ServerRecord& server : map->servers()) {
    if (server.name() == name && server.state() != ServerRecord::GONE) return server;
  }
  return std::nullopt;
}

std::unexpected<Error> name_taken(const std::string& name) {
  return fail(
      Code::exists,
      fmt::format("the cluster has a node {0}; choose another name, or `wick node expel {0}` first", name));
}

// The key is stored before the roster hears of it, so that a join which was cut short finds its own record.
Result<void> enter_roster(Session& session, const Folder& folder, NodeConfig& config, Duration timeout) {
  if (const auto earlier = read_toml<Identity>(folder.identity(config.name))) config.secret = earlier->secret;
  WICK_TRY(write_identity(folder, config));
  const Instant deadline = session.loop().now() + timeout;
  auto record = WICK_TRY(server_named(session, config.name, deadline));
  if (record && record->port() != config.server_record().port()) return name_taken(config.name);
  if (!record) {
    Admin admin(session, founder_pass(ClusterKeys(config.cluster_secret), ObjectKind::admin_pass), timeout);
    record = WICK_TRY(admin.add_server(config.server_record()));
  }
  config.id = record->id();
  for (const ServerRecord& peer : session.locator().known()->servers()) {
    if (peer.state() != ServerRecord::GONE) config.peers.push_back(peer);
  }
  return {};
}

// What keeps a retiring server from going; empty if nothing does.
std::string duties_of(const Survey& survey, const std::string& name) {
  for (const Survey::Group& group : survey.groups) {
    if (!group.leader) return group.name + " has no leader";
    if (std::ranges::count(group.members, name) != 0) return "it is still a member of " + group.name;
  }
  const auto server = std::ranges::find(survey.nodes, name, &Survey::Node::name);
  if (server == survey.nodes.end() || !server->files_to_move) return "it does not say what it holds";
  const uint64_t files = *server->files_to_move;
  return files == 0 ? "" : fmt::format("{} files are still to be copied", files);
}

}  // namespace

void describe(Fields& fields, Ticket& ticket) {
  fields.required("role", ticket.role);
  fields.required("name", ticket.name, check_node_name);
  fields.required("cluster", ticket.cluster);
  fields.required("seeds", ticket.seeds);
  fields.optional("pool_pass", ticket.pool_pass);
  fields.optional("cluster_secret", ticket.cluster_secret);
}

Result<Secret> read_cluster_secret(const Folder& folder) {
  const auto nodes = WICK_TRY(list_nodes(folder));
  if (nodes.empty() || nodes.front().role != Role::server) {
    return fail(Code::denied,
                "only servers hold the cluster's secret; give this command on a server's machine");
  }
  return WICK_TRY(read_node_config(folder, nodes.front().name)).cluster_secret;
}

Result<Ticket> issue_ticket(const Client& admin, const Folder& folder, Role role, const std::string& name) {
  Ticket ticket{role, name};
  if (WICK_TRY(server_named(admin.session, name, admin.deadline()))) return name_taken(name);
  if (role == Role::server) ticket.cluster_secret = WICK_TRY(read_cluster_secret(folder));
  if (role == Role::processor) {
    const auto passes =
        WICK_TRY(Admin::of(admin)).add_account(processor_account(name), {ObjectKind::pool_pass});
    if (!passes && passes.error().code == Code::exists) return name_taken(name);
    ticket.pool_pass = WICK_TRY(passes).at(0);
  }
  return ticket;
}

Result<void> enrol_node(Session& session, const Folder& folder, const Ticket& ticket, Address address,
                        const std::string& machine, Duration timeout) {
  NodeConfig config{.name = ticket.name,
                    .role = ticket.role,
                    .address = address,
                    .secret = random_secret(session.loop()),
                    .cluster_secret = ticket.cluster_secret.value_or(Secret()),
                    .machine = machine,
                    .pool_pass = ticket.pool_pass.value_or(Capability())};
  if (ticket.role == Role::server) WICK_TRY(enter_roster(session, folder, config, timeout));
  Result<void> written;
  session.loop().offload([&] { written = write_node(folder, config); });
  return written;
}

Result<void> expel_node(const Client& admin, const Folder& folder, const std::string& name) {
  Admin calls = WICK_TRY(Admin::of(admin));
  const auto here = find_nodes(folder, {&name, 1});
  if (WICK_TRY(server_named(admin.session, name, admin.deadline()))) {
    WICK_TRY(calls.set_server_state(name, ServerRecord::GONE));
    if (const Result<void> finished = calls.finish_removals(); !finished) {
      return fail(
          Code::outcome_unknown,
          fmt::format("{} is expelled, but not every group knows that yet ({}); give the command again "
                      "to wait for that",
                      name, finished.error().message));
    }
  } else if (const auto removed = calls.remove_account(processor_account(name)); !removed) {
    if (removed.error().code != Code::not_found) return removed;
    // The node may be missing because an earlier expulsion was interrupted.
    WICK_TRY(calls.finish_removals());
    const auto map = admin.session.locator().known();
    if (!here && std::ranges::count(map->servers(), name, &ServerRecord::name) == 0) {
      return fail(Code::not_found,
                  fmt::format("the cluster has no server or processor '{}'; a workstation holds "
                              "no authority, so remove its users instead",
                              name));
    }
  }
  if (!here) return {};
  Result<size_t> stopped;
  admin.session.loop().offload([&] { stopped = stop_nodes(folder, *here, SIGTERM); });
  WICK_TRY(stopped);
  return forget_node(folder, name);
}

Result<void> retire_server(LinuxLoop& loop, const Client& admin, const Folder& folder,
                           const std::string& name, Instant deadline) {
  WICK_TRY(WICK_TRY(Admin::of(admin)).set_server_state(name, ServerRecord::RETIRING));
  while (true) {
    loop.sleep_for(kSurveyInterval);
    const std::string duties = duties_of(WICK_TRY(survey_cluster(loop, folder)), name);
    if (duties.empty()) return expel_node(admin, folder, name);
    if (loop.now() < deadline) continue;
    return fail(Code::timeout,
                fmt::format("{} goes on retiring, but {}; give the command again to finish", name, duties));
  }
}

}  // namespace wick
