// A cluster on separate machines: found, ticket, join, node expel and server retire.
#include <fmt/format.h>

#include "admin/departure.h"
#include "admin/disks.h"
#include "admin/fleets.h"
#include "admin/membership.h"
#include "admin/rekey.h"
#include "admin/supervise.h"
#include "cli/command.h"
#include "cli/handout.h"
#include "cli/output.h"
#include "cli/setup_note.h"
#include "client/connect/admin.h"
#include "client/connect/connect.h"
#include "client/connect/seeds.h"
#include "client/locate/locator.h"
#include "node/founding.h"
#include "node/local/admin_login.h"
#include "node/local/deployed.h"
#include "platform/linux/offloaded.h"
#include "servers/process/sandbox/launcher.h"

namespace wick::cli {
namespace {

// The options of the two commands that make a machine a node.
struct Arrival {
  std::optional<std::string> address;
  bool no_start = false;

  explicit Arrival(Command& command) {
    command.option("--address", address, "this machine's HOST or HOST:PORT, as the others reach it");
    command.flag("--no-start", no_start, "leave it to systemd, or to `wick node start`");
  }
};

void check_name_word(const Command& command, const std::string& name) {
  if (const auto valid = check_node_name(name); !valid) {
    command.wrong_usage(fmt::format("the name '{}' {}", name, valid.error().message));
  }
}

Result<void> start_and_report(Command& command, const Arrival& arrival, const std::string& name,
                              bool in_fleet = false) {
  command.note_change(fmt::format("{0} has been set up; `wick node start {0}` starts it", name));
  const auto nodes = WICK_TRY(find_nodes(command.folder(), {&name, 1}));
  std::string waiting_for;
  if (!arrival.no_start) {
    const Instant deadline = command.loop().now() + command.timeout();
    waiting_for = WICK_TRY(start_nodes(command.loop(), command.folder(), nodes, Goal::nodes_ready, deadline));
  }
  // Another machine of the fleet may have taken the name since it was found to be free.
  if (in_fleet && !waiting_for.empty())
    return fail(Code::unavailable, "not in the pool; still waiting for " + waiting_for);
  const std::string_view role = role_name(nodes.front().role);
  const std::string address = nodes.front().address.text();
  if (command.json()) {
    return print_json({{"name", name}, {"role", role}, {"address", address}, {"waiting_for", waiting_for}});
  }
  return print_line(fmt::format("{} is a {} at {}{}", name, role, address,
                                waiting_for.empty() ? "" : "; still waiting for " + printable(waiting_for)));
}

Result<Ticket> read_ticket(const std::string& path) {
  auto ticket = WICK_TRY(read_toml<Ticket>(path));
  const bool whole =
      ticket.role == Role::server
          ? ticket.cluster_secret && ClusterKeys(*ticket.cluster_secret).cluster_key().port == ticket.cluster
          : ticket.role == Role::workstation || ticket.pool_pass;
  if (!whole || (ticket.fleet && ticket.role != Role::processor)) {
    return fail(Code::denied, fmt::format("this ticket does not carry a {}'s authority; ask for a new one",
                                          role_name(ticket.role)));
  }
  return ticket;
}

// A machine may be several nodes of one cluster.
Result<void> check_cluster(const Folder& folder, const Ticket& ticket) {
  if (!is_present(folder.settings()) || WICK_TRY(read_settings(folder)).cluster == ticket.cluster) return {};
  return fail(Code::exists,
              folder.path.string() +
                  " belongs to another cluster; name an empty folder with --dir, or give --rekeyed");
}

Result<void> prepare_settings(const Folder& folder, const Ticket& ticket) {
  if (!is_present(folder.settings())) {
    const Settings settings{ticket.cluster, ticket.seeds, ticket.name};
    return replace_file(folder.settings(), commented_settings(settings), Access::everyone);
  }
  // The node that it names may have been expelled, or may never have joined.
  const std::optional<std::string> node = WICK_TRY(read_settings(folder)).node;
  if (!node || node == ticket.name || is_present(folder.node_file(*node))) return {};
  return change_setting(folder, "node", ticket.name);
}

// An account that was there before must never be taken for an earlier try's.
Result<void> begin_unless_taken(const Client& client, Handout& handout, const std::string& account) {
  const std::vector<proto::Account> accounts = WICK_TRY(WICK_TRY(Admin::of(client)).accounts());
  return std::ranges::count(accounts, account, &proto::Account::name) == 0 ? handout.begin() : Result<void>();
}

Result<void> redeem(Command& command, Ticket& ticket, const ClusterAddress& cluster, uint32_t ip,
                    const SetupNote& note, Instant deadline) {
  if (ticket.role != Role::processor) return {};
  // For a fleet the servers judge the address that calls them, which must be the one that the node will use.
  const auto as_node = WICK_TRY(Session::open(command.loop(), cluster, {.address = {ticket.fleet ? ip : 0}}));
  WICK_TRY(redeem_ticket(*as_node, ticket, deadline, note.secret));
  command.note_change("the cluster has admitted this machine; give the command again to finish");
  return {};
}

// The old nodes go only for a ticket that has worked. One of them may hold the new node's UDP port until
// then.
Result<void> leave_old_cluster(Command& command, Ticket& ticket, const ClusterAddress& cluster,
                               const Arrival& arrival, const SetupNote& note, Instant deadline) {
  const Folder& folder = command.folder();
  const uint32_t ip =
      WICK_TRY(offloaded(command.loop(), [&] { return wanted_address(arrival.address, cluster.seeds); })).ip;
  WICK_TRY(check_free({ip}));
  // A server's folder is refused below, which must not cost the ticket.
  if (std::ranges::count(WICK_TRY(list_nodes(folder)), Role::server, &ListedNode::role) == 0)
    WICK_TRY(redeem(command, ticket, cluster, ip, note, deadline));
  WICK_TRY(offloaded(command.loop(), [&] { return move_folder_to(folder, ticket.cluster); }));
  if (ticket.role != Role::processor)
    command.note_change("the folder's old nodes are forgotten; give the command again to finish");
  return {};
}

Result<void> join(Command& command, Ticket ticket, const ClusterAddress& cluster, const Arrival& arrival,
                  const SetupNote& note) {
  const Folder& folder = command.folder();
  SessionOptions options;
  if (ticket.role == Role::server) options.pass = ClusterKeys(*ticket.cluster_secret).server_pass();
  const auto session = WICK_TRY(Session::open(command.loop(), cluster, options));
  const Instant deadline = command.loop().now() + command.timeout();
  WICK_TRY(session->locator().map(deadline));
  const bool is_rekeyed = !check_cluster(folder, ticket);
  if (is_rekeyed) WICK_TRY(leave_old_cluster(command, ticket, cluster, arrival, note, deadline));
  // Without the settings, nothing says that the folder's nodes are of this cluster.
  if (is_present(folder.settings())) WICK_TRY(forget_expelled_nodes(*session, folder, deadline));
  if (is_present(folder.node_file(ticket.name))) {
    // A fleet's machine joins at every boot, whether or not it has kept its folder.
    if ((ticket.fleet || note.is_second_try) &&
        WICK_TRY(read_node_file(folder, ticket.name)).role == ticket.role)
      return {};
    return fail(Code::exists,
                fmt::format("{0} has joined already; `wick node start {0}` starts it", ticket.name));
  }
  Result<Address> address;
  command.loop().offload([&] { address = choose_address(arrival.address, cluster.seeds); });
  WICK_TRY(address);
  // A processor's ticket works only once, so the folder must first be known to be writable.
  WICK_TRY(make_folders(folder.nodes()));
  if (!is_rekeyed) WICK_TRY(redeem(command, ticket, cluster, address->ip, note, deadline));
  const bool had_settings = is_present(folder.settings());
  WICK_TRY(prepare_settings(folder, ticket));
  if (!had_settings && ticket.role != Role::processor)
    command.note_change(folder.settings().string() + " has been written");
  if (ticket.role == Role::server) {
    for (const std::string& key : WICK_TRY(adopt_settings(*session, folder, ticket, command.timeout())))
      print_error(
          fmt::format("`{}` in {} has been changed to the cluster's value", key, folder.settings().string()));
  }
  WICK_TRY(enrol_node(*session, folder, ticket, *address, WICK_TRY(this_machine()), command.timeout()));
  // If this fails, the server writes the login once it can.
  constexpr Duration kTimeForLogin = 5s;
  if (ticket.role == Role::server) {
    std::ignore = supply_admin_login(*session, ClusterKeys(*ticket.cluster_secret), folder,
                                     command.loop().now() + kTimeForLogin);
  }
  return {};
}

}  // namespace

Result<void> found_command(Command& command) {
  std::string name = host_name();
  command.option("--name", name, "this first server's name (default: the host's)");
  const Arrival arrival(command);
  command.parse();
  check_name_word(command, name);
  const Folder& folder = command.folder();
  WICK_TRY(require_private_place(folder.path));
  WICK_TRY(require_owner(folder));
  const Descriptor turn = WICK_TRY(lock_folder(folder));

  return with_setup_note(command, name, Role::server, [&](const SetupNote& note) -> Result<void> {
    if (is_present(folder.settings())) {
      if (note.is_second_try && is_present(folder.node_file(name)))
        return start_and_report(command, arrival, name);
      return fail(Code::exists, folder.path.string() + " holds a cluster already");
    }
    const Address address =
        WICK_TRY(offloaded(command.loop(), [&] { return choose_address(arrival.address, {}); }));
    NodeConfig founder{name, Role::server, address, random_secret(command.loop())};
    founder.machine = WICK_TRY(this_machine());
    const Settings settings{.seeds = {arrival.address.value_or(address.text())}, .node = name};
    WICK_TRY(found_cluster(command.loop(), folder, {&founder, 1}, settings));
    return start_and_report(command, arrival, name);
  });
}

Result<void> ticket_command(Command& command) {
  std::string role_word;
  std::string name;
  std::string path;
  command.argument("ROLE", role_word, "server, processor or workstation");
  command.argument("NAME", name, "the new node's name, or the fleet's");
  command.argument("FILE", path, "the private file to write, or - for stdout");
  bool fleet = false;
  command.flag("--fleet", fleet, "admit any number of processors, again at every boot");
  std::vector<proto::Network> networks;
  const auto add_network = [&](const std::string& text) -> Result<void> {
    networks.push_back(WICK_TRY(parse_network(text)));
    return {};
  };
  command.add_option("--network", "A.B.C.D/BITS", add_network, true,
                     "where the fleet's machines are (default: where this machine and the servers are)");
  command.parse();
  const std::optional<Role> role = parse_role(role_word);
  if (!role) command.wrong_usage("ROLE must be server, processor or workstation");
  if (fleet && role != Role::processor) command.wrong_usage("only processors come in fleets");
  if (!fleet && !networks.empty()) command.wrong_usage("--network needs --fleet");
  check_name_word(command, name);
  const ClientSettings settings = WICK_TRY(read_client_settings(command.folder()));
  std::optional<Handout> handout;
  if (path != "-") {
    handout.emplace(WICK_TRY(
        Handout::open(path, fmt::format("the ticket of the {} {} in {}", fleet ? "fleet" : role_name(*role),
                                        name, settings.cluster.port.text()))));
    const auto is_first_tries = [&] {
      const Result<Ticket> earlier = read_toml<Ticket>(path);
      return earlier && earlier->name == name && earlier->cluster == settings.cluster.port;
    };
    if (is_present(path) && !(handout->is_second_try() && is_first_tries()))
      return fail(Code::exists, path + " exists; name a new file");
  }

  auto issued = command.with_client([&](Client& client) -> Result<void> {
    if (fleet && networks.empty()) networks = WICK_TRY(networks_shared_with_servers(client));
    // Other roles have no account.
    const std::string account = fleet ? fleet_account(name) : processor_account(name);
    if (handout && role == Role::processor) WICK_TRY(begin_unless_taken(client, *handout, account));
    const bool is_second_try = handout && handout->is_second_try();
    Result<Ticket> given = fleet ? issue_fleet_ticket(client, name, networks, is_second_try)
                                 : issue_ticket(client, command.folder(), *role, name, is_second_try);
    if (handout && !given) handout->note_failure(given.error());
    Ticket ticket = WICK_TRY(std::move(given));
    if (role == Role::processor)
      command.note_change("the name is taken, but nobody has its ticket; give the command again");
    ticket.cluster = settings.cluster.port;
    ticket.seeds = lasting_seeds(settings.seed_names, *client.session.locator().known());
    const std::string text = "# A ticket for `wick join`. Keep it private.\n" + toml_text(ticket);
    return handout ? handout->finish(text) : write_out(text);
  });
  if (!issued || !fleet || path == "-") return issued;
  std::vector<std::string> texts;
  std::ranges::transform(networks, std::back_inserter(texts), network_text);
  if (command.json()) return print_json({{"fleet", name}, {"ticket", path}, {"networks", texts}});
  return print_line(fmt::format("{} admits processors from {}", printable(path), fmt::join(texts, ", ")));
}

Result<void> join_command(Command& command) {
  std::string path;
  command.argument("TICKET", path, "the ticket's file, or - for stdin");
  std::optional<std::string> name;
  command.option("--name", name, "with a fleet's ticket, this processor's name (default: the host's)");
  bool rekeyed = false;
  command.flag("--rekeyed", rekeyed,
               "forget this folder's nodes, which are from before `wick cluster rekey`");
  const Arrival arrival(command);
  command.parse();
  Ticket ticket = WICK_TRY(read_ticket(path));
  if (name && !ticket.fleet)
    command.wrong_usage("--name needs a fleet's ticket, since any other names its node");
  if (ticket.fleet) ticket.name = name.value_or(host_name());
  check_name_word(command, ticket.name);
  if (ticket.role == Role::processor) WICK_TRY(process::check_sandbox());
  if (ticket.role == Role::server && !rekeyed) WICK_TRY(require_private_place(command.folder().path));
  WICK_TRY(require_owner(command.folder()));
  const Descriptor turn = WICK_TRY(lock_folder(command.folder()));
  if (!rekeyed) WICK_TRY(check_cluster(command.folder(), ticket));
  const ClusterAddress cluster{ticket.cluster, WICK_TRY(resolve_seeds(ticket.seeds))};

  return with_setup_note(command, ticket.name, ticket.role, [&](const SetupNote& note) -> Result<void> {
    WICK_TRY(join(command, ticket, cluster, arrival, note));
    return start_and_report(command, arrival, ticket.name, ticket.fleet.has_value());
  });
}

Result<void> node_expel_command(Command& command) {
  std::string name;
  command.argument("NAME", name, "a processor, or a server that is lost for good");
  std::optional<std::string> role_word;
  command.option("--role", role_word, "server, processor or workstation, if two nodes have the name");
  bool fleet = false;
  command.flag("--fleet", fleet, "NAME is a fleet: end its ticket, and expel all that it has admitted");
  command.parse();
  const std::optional<Role> role = role_word.and_then(parse_role);
  if (role_word && !role) command.wrong_usage("--role must be server, processor or workstation");
  if (fleet && role) command.wrong_usage("--fleet and --role do not go together");
  return command.with_client([&](Client& client) -> Result<void> {
    if (!fleet) return expel_node(client, command.folder(), name, role);
    WICK_TRY(expel_fleet(client, name));
    return command.json() ? print_json({{"fleet", name}}) : Result<void>();
  });
}

Result<void> server_groups_command(Command& command) {
  uint32_t count = 0;
  command.argument("COUNT", count, "how many name groups the cluster is to have");
  command.parse();
  return command.with_client(
      [&](Client& client) -> Result<void> { return WICK_TRY(Admin::of(client)).grow_to(count); });
}

Result<void> server_retire_command(Command& command) {
  std::string name;
  command.argument("NAME", name, "the server");
  bool undo = false;
  command.flag("--undo", undo, "keep a server that is still retiring");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    if (undo) return WICK_TRY(Admin::of(client)).set_server_state(name, proto::ServerRecord::ACTIVE);
    const Instant deadline = command.given_timeout() ? client.deadline() : kNever;
    return retire_server(command.loop(), client, command.folder(), name, deadline, print_error);
  });
}

}  // namespace wick::cli
