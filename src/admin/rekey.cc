#include "admin/rekey.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "admin/membership.h"
#include "capability/random_secret.h"
#include "client/connect/faults.h"
#include "client/connect/local_files.h"
#include "client/connect/seeds.h"
#include "node/local/admin_login.h"
#include "node/run_node.h"
#include "platform/encoding.h"
#include "protocol/server_ports.h"

namespace wick {
namespace {

Result<std::vector<ListedNode>> servers_in(const Folder& folder) {
  std::vector<ListedNode> nodes = WICK_TRY(list_nodes(folder));
  std::erase_if(nodes, [](const ListedNode& node) { return node.role != Role::server; });
  return nodes;
}

// The node's other files may disagree with it, if a rekey was interrupted.
Result<ClusterSecret> secret_of(const Folder& folder, const ListedNode& server) {
  const auto identity = WICK_TRY(read_toml<Identity>(folder.identity(server.name)));
  if (identity.cluster_secret) return *identity.cluster_secret;
  return fail(Code::invalid, folder.identity(server.name).string() + " is not a server's identity");
}

// A secret begins with this and the time at which it was made, so its place in the order of secrets goes
// wherever it does. That leaves 160 random bits.
constexpr std::string_view kDated = "WKS1";

// 0 for the secrets of release 0.3.0.
uint64_t time_of(const Secret& secret) {
  const std::string_view bytes = view_of(secret);
  return bytes.starts_with(kDated) ? get_big_endian<uint64_t>(&bytes[kDated.size()]) : 0;
}

ClusterSecret secret_after(Loop& loop, const ClusterSecret& last) {
  const uint64_t time = std::max<uint64_t>(std::max<int64_t>(loop.wall_time(), 0), time_of(last.present) + 1);
  Secret secret = random_secret(loop);
  std::ranges::copy(std::string(kDated) + big_endian(time), secret.begin());
  return {secret, last.first};
}

// `wick cap recover` knows this cluster's earlier capabilities by them.
Result<void> note_former_ports(const Folder& folder, const ClusterKeys& former) {
  std::string text =
      is_present(folder.former_ports()) ? WICK_TRY(read_small_file(folder.former_ports())) : "";
  for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
    if (const std::string port = former.group_key(group).port.text(); !text.contains(port))
      text += port + '\n';
  }
  return replace_file(folder.former_ports(), text, Access::everyone);
}

Result<void> remove_file(const Path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return system_error("cannot remove " + path.string());
  return sync_folder_of(path);
}

}  // namespace

void describe(Fields& fields, RekeyTicket& ticket) {
  fields.required("cluster_secret", ticket.cluster_secret);
}

Result<Rekey> Rekey::plan(LinuxLoop& loop, const Folder& folder, const std::optional<std::string>& ticket) {
  WICK_TRY(read_settings(folder));
  const std::vector<ListedNode> servers = WICK_TRY(servers_in(folder));
  if (servers.empty())
    return fail(Code::denied,
                "only servers hold the cluster's secret; give this command on a server's machine");
  std::optional<ClusterSecret> begun;
  if (is_present(folder.rekey_note()))
    begun = WICK_TRY(read_toml<RekeyTicket>(folder.rekey_note())).cluster_secret;
  const ClusterSecret own = WICK_TRY(secret_of(folder, servers.front()));
  // Another secret would shut this server out if the operator only meant to finish, and the same one would be
  // no cure if that file has leaked.
  if (!ticket && !begun && is_present(folder.rekey_waiting_mark()) && is_present(folder.rekey_ticket())) {
    return fail(Code::exists,
                fmt::format("this server has the secret in {}; name that file to finish the rekey, or "
                            "delete it first to change the secret again",
                            folder.rekey_ticket().string()));
  }
  const ClusterSecret secret = ticket ? WICK_TRY(read_toml<RekeyTicket>(*ticket)).cluster_secret
                                      : begun.value_or(secret_after(loop, own));
  for (const ListedNode& server : servers) {
    if (!secret.is_changed() || WICK_TRY(secret_of(folder, server)).first != secret.first)
      return fail(Code::invalid, "that is not a new secret for the cluster of " + server.name);
  }
  const ClusterSecret latest = begun.value_or(own);
  if (secret != latest && latest.is_changed() && time_of(secret.present) <= time_of(latest.present)) {
    return fail(Code::denied,
                "that secret is not later than this server's, and may be one that was ended; give "
                "`wick cluster rekey` here with no file, and carry its file to the other servers");
  }
  return Rekey(loop, folder, secret, secret != latest);
}

Result<void> Rekey::write_ticket(const Path& path) const {
  return replace_file(path,
                      "# A cluster's new secret, for `wick cluster rekey`. Keep it private.\n" +
                          toml_text(RekeyTicket{secret_}),
                      Access::owner);
}

Result<void> Rekey::install() const {
  if (is_news_) WICK_TRY(write_ticket(folder_.rekey_note()));
  if (!is_present(folder_.rekey_note())) return {};
  WICK_TRY(stop_nodes(folder_, WICK_TRY(list_nodes(folder_)), kStopWithCluster));
  // From here on, no server of this folder starts with the old secret.
  WICK_TRY(change_setting(folder_, "cluster", to_toml(cluster())));
  WICK_TRY(remove_file(folder_.login()));
  for (ListedNode& server : WICK_TRY(servers_in(folder_))) {
    auto identity = WICK_TRY(read_toml<Identity>(folder_.identity(server.name)));
    if (identity.cluster_secret && *identity.cluster_secret != secret_)
      WICK_TRY(note_former_ports(folder_, ClusterKeys(*identity.cluster_secret)));
    identity.cluster_secret = secret_;
    WICK_TRY(replace_file(folder_.identity(server.name), toml_text(identity), Access::owner));
    server.port = rekeyed_server_key(secret_, server.id.value_or(0)).port;
    WICK_TRY(replace_file(folder_.node_file(server.name), toml_text<NodeFile>(server), Access::everyone));
  }
  return {};
}

Result<std::string> Rekey::start_servers(Instant deadline) {
  return start_nodes(loop_, folder_, WICK_TRY(servers_in(folder_)), Goal::cluster_serves, deadline, &ended_);
}

Result<void> Rekey::renew_pool_pass(Session& session, const ListedNode& processor, Instant deadline) const {
  auto identity = WICK_TRY(read_toml<Identity>(folder_.identity(processor.name)));
  const Result<Capability> pass =
      present_pass(session, keys_, identity.pool_pass.value_or(Capability()).object, deadline);
  if (!pass)
    return pass.error().code == Code::bad_capability ? forget_node(folder_, processor.name)
                                                     : fail(pass.error());
  if (identity.pool_pass == *pass) return {};
  identity.pool_pass = *pass;
  WICK_TRY(stop_nodes(folder_, {&processor, 1}, kStopWithCluster));
  return replace_file(folder_.identity(processor.name), toml_text(identity), Access::owner);
}

Result<Outsiders> Rekey::readmit_folder(Instant deadline) const {
  const ClusterAddress address =
      WICK_TRY(find_cluster(cluster(), folder_, WICK_TRY(read_settings(folder_)).seeds));
  SessionOptions options{.pass = keys_.server_pass()};
  if (is_made_by_up(folder_)) options.address = {kObserverIp};
  const auto session = WICK_TRY(Session::open(loop_, address, options));
  WICK_TRY(supply_admin_login(*session, keys_, folder_, deadline));
  for (const ListedNode& node : WICK_TRY(list_nodes(folder_))) {
    if (node.role == Role::processor) WICK_TRY(renew_pool_pass(*session, node, deadline));
  }
  const std::vector<ListedNode> nodes = WICK_TRY(list_nodes(folder_));
  std::vector<ListedNode> able = nodes;
  std::erase_if(able, [&](const ListedNode& node) { return ended_.contains(node.name); });
  const std::string waiting_for = WICK_TRY(start_nodes(loop_, folder_, able, Goal::nodes_ready, deadline));
  if (!waiting_for.empty()) return fail(Code::timeout, "the nodes wait for " + waiting_for);

  Admin admin(*session, WICK_TRY(present_founder_pass(*session, keys_, ObjectKind::admin_pass, deadline)),
              deadline - loop_.now());
  const auto is_here = [&](const std::string& name, Role role) {
    return std::ranges::any_of(
        nodes, [&](const ListedNode& node) { return node.name == name && node.role == role; });
  };
  Outsiders outsiders;
  const proto::Roster roster = WICK_TRY(admin.roster());
  for (const proto::ServerRecord& server : roster.map().servers()) {
    if (server.state() != proto::ServerRecord::GONE && !is_here(server.name(), Role::server))
      outsiders.servers.push_back(server.name());
  }
  const std::string prefix = processor_account("");
  for (const proto::Account& account : WICK_TRY(admin.accounts())) {
    if (const std::string fleet = fleet_account(""); account.name().starts_with(fleet)) {
      outsiders.fleets.push_back(account.name().substr(fleet.size()));
    } else if (!account.name().starts_with(prefix)) {
      if (account.number() != kFounderAccount) outsiders.users.push_back(account.name());
    } else if (std::string name = account.name().substr(prefix.size()); !is_here(name, Role::processor)) {
      outsiders.processors.push_back(std::move(name));
    }
  }
  return outsiders;
}

Result<void> Rekey::finish(const std::optional<Path>& ticket, bool awaits_others) const {
  if (ticket) WICK_TRY(write_ticket(*ticket));
  const Path mark = folder_.rekey_waiting_mark();
  WICK_TRY(awaits_others ? replace_file(mark, "", Access::everyone) : remove_file(mark));
  return remove_file(folder_.rekey_note());
}

Result<void> move_folder_to(const Folder& folder, const Port& cluster) {
  if (!is_present(folder.settings()) || WICK_TRY(read_settings(folder)).cluster == cluster) return {};
  if (!WICK_TRY(servers_in(folder)).empty())
    return fail(Code::exists,
                folder.path.string() + " holds a server, which takes a new secret with `wick cluster rekey`");
  const std::vector<ListedNode> nodes = WICK_TRY(list_nodes(folder));
  WICK_TRY(stop_nodes(folder, nodes, SIGTERM));
  for (const ListedNode& node : nodes) WICK_TRY(forget_node(folder, node.name));
  return change_setting(folder, "cluster", to_toml(cluster));
}

}  // namespace wick
