// A server is a member of the cluster if the roster lists it, and a processor if it has an account.
#include "admin/membership.h"

#include <fmt/format.h>

#include "client/locate/locator.h"
#include "node/founding.h"
#include "node/local/admin_login.h"
#include "protocol/locate.wick.h"

namespace wick {
namespace {

using proto::ServerRecord;

std::unexpected<Error> name_taken(const std::string& name) {
  return fail(
      Code::exists,
      fmt::format("the cluster has a node {0}; choose another name, or `wick node expel {0}` first", name));
}

Result<Admin> admin_by_secret(Session& session, const ClusterSecret& secret, Duration timeout) {
  const Instant deadline = session.loop().now() + timeout;
  const Capability pass =
      WICK_TRY(present_founder_pass(session, ClusterKeys(secret), ObjectKind::admin_pass, deadline));
  return Admin(session, pass, timeout);
}

// A new server gets a new number, so it would refuse this data, and stay in the roster without ever starting.
Result<void> require_no_earlier_data(const Folder& folder, const std::string& name) {
  const Path data = folder.data(name);
  std::error_code error;
  for (std::filesystem::directory_iterator at(data, error), end; !error && at != end; at.increment(error)) {
    std::error_code ignored;
    // The data folder may be a file system of its own.
    if (at->path().filename() == "lost+found" || !at->is_directory(ignored) ||
        std::filesystem::is_empty(at->path(), ignored))
      continue;
    return fail(Code::exists,
                fmt::format("{} holds an earlier server's data; a server must join with an empty data folder",
                            data.string()));
  }
  return {};
}

// The key is stored before the roster hears of it, so that a join which was cut short finds its own record.
Result<void> enter_roster(Session& session, const Folder& folder, NodeConfig& config, Duration timeout) {
  Admin admin = WICK_TRY(admin_by_secret(session, config.cluster_secret, timeout));
  const proto::ClusterMap roster = WICK_TRY(admin.roster()).map();
  const ServerRecord* listed = present_server(roster, config.name);
  const auto earlier = read_toml<Identity>(folder.identity(config.name));
  if (listed != nullptr) {
    // Once the secret has changed, the roster does not show the port with which a server joined.
    const bool is_own =
        earlier && (config.cluster_secret.is_changed()
                        ? listed->address() == config.address.packed() &&
                              earlier->cluster_secret == config.cluster_secret &&
                              !is_present(folder.expelled_mark(config.name))
                        : listed->port() == PortKey::from_secret(earlier->secret).port.wire());
    if (!is_own) return name_taken(config.name);
    config.secret = earlier->secret;
    config.id = listed->id();
  } else {
    if (WICK_TRY(has_processor(admin, config.name))) return name_taken(config.name);
    WICK_TRY(require_no_earlier_data(folder, config.name));
    // The earlier join's call may yet arrive, but the key of a server that has gone is never used again.
    if (earlier && !is_present(folder.expelled_mark(config.name))) config.secret = earlier->secret;
    WICK_TRY(write_identity(folder, config));
    config.id = WICK_TRY(admin.add_server(config.server_record())).id();
  }
  for (const ServerRecord& peer : roster.servers()) {
    if (peer.state() != ServerRecord::GONE) config.peers.push_back(peer);
  }
  return {};
}

}  // namespace

Result<bool> has_processor(Admin& admin, const std::string& name) {
  return std::ranges::count(WICK_TRY(admin.accounts()), processor_account(name), &proto::Account::name) > 0;
}

const ServerRecord* present_server(const proto::ClusterMap& roster, const std::string& name) {
  const auto found = std::ranges::find_if(roster.servers(), [&](const ServerRecord& server) {
    return server.name() == name && server.state() != ServerRecord::GONE;
  });
  return found == roster.servers().end() ? nullptr : &*found;
}

void describe(Fields& fields, Ticket& ticket) {
  fields.required("role", ticket.role);
  fields.required("name", ticket.name, check_node_name);
  fields.required("cluster", ticket.cluster);
  fields.required("seeds", ticket.seeds);
  fields.optional("pool_pass", ticket.pool_pass);
  fields.optional("cluster_secret", ticket.cluster_secret);
  fields.optional("settings", ticket.settings);
  fields.optional("fleet", ticket.fleet, check_node_name);
}

Result<ClusterSecret> read_cluster_secret(const Folder& folder) {
  const auto nodes = WICK_TRY(list_nodes(folder));
  if (nodes.empty() || nodes.front().role != Role::server) {
    return fail(Code::denied,
                "only servers hold the cluster's secret; give this command on a server's machine");
  }
  return WICK_TRY(read_node_config(folder, nodes.front().name)).cluster_secret;
}

Result<Ticket> issue_ticket(const Client& admin, const Folder& folder, Role role, const std::string& name,
                            bool is_second_try) {
  Ticket ticket{role, name};
  // Whoever has a login may make a workstation's ticket.
  if (role == Role::workstation) {
    const auto map = WICK_TRY(admin.session.locator().refresh(admin.deadline()));
    return present_server(*map, name) != nullptr ? name_taken(name) : Result<Ticket>(ticket);
  }
  if (role == Role::server) ticket.cluster_secret = WICK_TRY(read_cluster_secret(folder));
  Admin calls =
      WICK_TRY(ticket.cluster_secret ? admin_by_secret(admin.session, *ticket.cluster_secret, admin.timeout)
                                     : Admin::of(admin));
  const proto::ClusterMap roster = WICK_TRY(calls.roster()).map();
  if (present_server(roster, name) != nullptr) return name_taken(name);
  if (role == Role::server) {
    if (WICK_TRY(has_processor(calls, name))) return name_taken(name);
    const ServerSettings own = WICK_TRY(read_settings(folder)).servers;
    // The cluster does not know of an edit that this server has yet to start with.
    const ServerRecord* self = present_server(roster, WICK_TRY(list_nodes(folder)).front().name);
    if (self != nullptr && own != ServerSettings::of(*self)) ticket.settings = toml_text(own);
  }
  if (role == Role::processor) {
    const auto passes =
        calls.repeating(is_second_try).add_account(processor_account(name), {ObjectKind::ticket});
    if (!passes && passes.error().code == Code::exists) return name_taken(name);
    ticket.pool_pass = WICK_TRY(passes).at(0);
  }
  return ticket;
}

Result<std::vector<std::string>> adopt_settings(Session& session, const Folder& folder, const Ticket& ticket,
                                                Duration timeout) {
  std::vector<std::string> replaced;
  const auto nodes = WICK_TRY(list_nodes(folder));
  const bool has_server = !nodes.empty() && nodes.front().role == Role::server;
  Admin admin = WICK_TRY(admin_by_secret(session, ticket.cluster_secret.value_or(Secret()), timeout));
  ServerSettings settings = WICK_TRY(admin.server_settings());
  if (ticket.settings) {
    ServerSettings edited;
    Fields fields;
    describe(fields, edited);
    WICK_TRY(fields.parse(*ticket.settings, "the ticket's settings"));
    // The network needs every server's consent, so whoever has just given one server's wants this one's too.
    settings.jobs_may_use_network = true;
    settings = safest(settings, edited);
  }
  const ServerSettings own = WICK_TRY(read_settings(folder)).servers;
  const auto adopt = [&](std::string_view key, auto ServerSettings::* field) -> Result<void> {
    const bool is_set = own.*field != ServerSettings().*field;
    if (own.*field == settings.*field || (is_set && has_server)) return {};
    if (is_set) replaced.emplace_back(key);
    return change_setting(folder, key, to_toml(settings.*field));
  };
  WICK_TRY(adopt("retention", &ServerSettings::retention));
  WICK_TRY(adopt("repair_after", &ServerSettings::repair_after));
  WICK_TRY(adopt("job_memory", &ServerSettings::job_memory));
  WICK_TRY(adopt("jobs_may_use_network", &ServerSettings::jobs_may_use_network));
  return replaced;
}

Result<void> redeem_ticket(Session& session, Ticket& ticket, Instant deadline, const std::string& secret) {
  proto::Redemption request;
  request.set_secret(secret);
  request.set_node_name(ticket.name);
  const auto granted = proto::LocateStub(session.kernel())
                           .redeem(ticket.pool_pass.value_or(Capability()), request, {deadline});
  if (!granted && granted.error().code == Code::bad_capability) {
    if (ticket.fleet)
      return fail(Code::bad_capability,
                  "this ticket has been altered, or its fleet has been expelled; ask for a new one");
    return fail(
        Code::bad_capability,
        fmt::format("this ticket has been used or altered, or its node has been expelled; ask for a new "
                    "one, after `wick node expel {}` if that node is to be replaced",
                    ticket.name));
  }
  ticket.pool_pass = WICK_TRY(Capability::from_wire(WICK_TRY(Result<proto::Granted>(granted)).capability()));
  return {};
}

Result<void> enrol_node(Session& session, const Folder& folder, const Ticket& ticket, Address address,
                        const std::string& machine, Duration timeout) {
  NodeConfig config{.name = ticket.name,
                    .role = ticket.role,
                    .address = address,
                    .secret = random_secret(session.loop()),
                    .settings = WICK_TRY(read_settings(folder)).servers,
                    .cluster_secret = ticket.cluster_secret.value_or(Secret()),
                    .machine = machine,
                    .pool_pass = ticket.pool_pass.value_or(Capability())};
  if (ticket.role == Role::server) WICK_TRY(enter_roster(session, folder, config, timeout));
  Result<void> written;
  session.loop().offload([&] { written = write_node(folder, config); });
  return written;
}

}  // namespace wick
