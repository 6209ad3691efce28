// Starting and stopping nodes: up, down, and the `node` commands.
#include <fmt/format.h>

#include "admin/disks.h"
#include "admin/local_cluster.h"
#include "admin/supervise.h"
#include "admin/survey.h"
#include "cli/command.h"
#include "cli/output.h"
#include "client/connect/faults.h"
#include "node/local/node_process.h"
#include "node/run_node.h"
#include "protocol/process_objects.h"
#include "servers/process/sandbox/launcher.h"
#include "servers/storage/disk_list.h"

namespace wick::cli {
namespace {

constexpr Duration kTimeToServe = 2min;
constexpr Duration kTimeToCatchUp = 5s;

void check_range(const Command& command, std::string_view option, std::optional<uint32_t> value,
                 uint32_t least, uint32_t most) {
  if (value && (*value < least || *value > most)) {
    command.wrong_usage(fmt::format("{} must be {} to {}", option, least, most));
  }
}

Result<void> report_up(const Command& command, std::span<const ListedNode> nodes) {
  Json report = {{"dir", command.folder().path}};
  std::vector<std::string> counts;
  for (const Role role : {Role::server, Role::processor, Role::workstation}) {
    const size_t count = std::ranges::count(nodes, role, &ListedNode::role);
    report[fmt::format("{}s", role_name(role))] = count;
    counts.push_back(fmt::format("{} {}{}", count, role_name(role), count == 1 ? "" : "s"));
  }
  if (command.json()) return print_json(report);
  return print_line(
      fmt::format("up in {}: {}", printable(command.folder().path.string()), fmt::join(counts, ", ")));
}

Result<void> start_shape(Command& command, const LocalShape& shape, Instant deadline) {
  WICK_TRY(give_inner_disks(command.loop(), command.folder(), shape.disks));
  const auto nodes = WICK_TRY(local_nodes(command.folder(), shape));
  const auto waiting_for =
      WICK_TRY(start_nodes(command.loop(), command.folder(), nodes, Goal::cluster_serves, deadline));
  if (waiting_for.empty()) return {};
  return fail(Code::timeout, "the nodes run, but do not serve yet; they wait for " + waiting_for);
}

Result<void> bring_up(Command& command, const LocalShape& shape) {
  const Folder& folder = command.folder();
  LinuxLoop& loop = command.loop();
  const Instant deadline = loop.now() + command.given_timeout().value_or(kTimeToServe);
  WICK_TRY(prepare_local_cluster(loop, folder, shape));
  command.note_change("give the command again to finish");
  // Faults end with the cluster that they were set in, however that stopped.
  const auto runs = [&](const ListedNode& node) { return node_pid(folder, node.name).has_value(); };
  const bool was_running = std::ranges::any_of(WICK_TRY(list_nodes(folder)), runs);
  if (!was_running) WICK_TRY(reset_faults(folder.faults()));

  const Result<void> started = [&]() -> Result<void> {
    WICK_TRY(start_shape(command, shape, deadline));
    return WICK_TRY(add_local_nodes(loop, folder, shape)) == 0 ? Result<void>()
                                                               : start_shape(command, shape, deadline);
  }();
  if (!started && started.error().code != Code::timeout && !was_running) {
    WICK_TRY(stop_nodes(folder, WICK_TRY(list_nodes(folder)), kStopWithCluster));
  }
  WICK_TRY(started);
  return report_up(command, WICK_TRY(local_nodes(folder, shape)));
}

}  // namespace

Result<void> up_command(Command& command) {
  LocalShape shape;
  command.option("--servers", shape.servers, "file and directory servers (default: 3)");
  command.option("--processors", shape.processors, "pool processors (default: 4)");
  command.option("--workstations", shape.workstations, "workstations (default: 1)");
  command.option("--slots", shape.slots, "jobs that one processor runs at once (default: 4)");
  command.option("--disks", shape.disks,
                 "folders that stand for each server's disks (default: only its own)");
  command.parse();
  check_range(command, "--servers", shape.servers, kFewestLocalServers, kMostLocalServers);
  check_range(command, "--processors", shape.processors, 0, kMostLocalNodes);
  check_range(command, "--workstations", shape.workstations, 0, kMostLocalNodes);
  check_range(command, "--slots", shape.slots, 1, kMaxSlots);
  check_range(command, "--disks", shape.disks, 1, kMostDisks);

  if (is_present(command.folder().nodes())) WICK_TRY(require_owner(command.folder()));
  shape = with_defaults(command.folder(), shape);
  if (shape.processors.value_or(is_present(command.folder().node("p0")) ? 1 : 0) > 0) {
    WICK_TRY(process::check_sandbox());
  }
  const Descriptor turn = WICK_TRY(lock_folder(command.folder()));
  return command.on_loop([&] { return bring_up(command, shape); });
}

Result<void> down_command(Command& command) {
  command.parse();
  const Folder& folder = command.folder();
  size_t stopped = 0;
  // The settings are not read, so that a cluster can be stopped whatever state they are in.
  if (const auto nodes = WICK_TRY(list_nodes(folder)); !nodes.empty()) {
    const Descriptor turn = WICK_TRY(lock_folder(folder));
    const bool whole = is_made_by_up(folder);
    stopped = WICK_TRY(stop_nodes(folder, WICK_TRY(list_nodes(folder)), whole ? kStopWithCluster : SIGTERM));
    command.note_change("the nodes have stopped");
    if (whole) WICK_TRY(replace_file(folder.stopped_mark(), "", Access::everyone));
  }
  if (command.json()) return print_json({{"stopped", stopped}});
  return print_line(stopped == 0 ? "no node runs in " + printable(folder.path.string()) : "down");
}

Result<void> node_start_command(Command& command) {
  std::vector<std::string> names;
  bool new_address = false;
  command.argument("NAME", names, "the nodes to start");
  command.flag("--new-address", new_address, "start each as if on a new machine");
  command.parse();
  const Folder& folder = command.folder();
  WICK_TRY(read_settings(folder));
  auto nodes = WICK_TRY(find_nodes(folder, names));
  WICK_TRY(require_owner(folder));

  if (new_address) {
    const Descriptor turn = WICK_TRY(lock_folder(folder));
    for (const ListedNode& node : nodes) {
      // A node that was killed a moment ago may not have ended yet.
      if (const auto process = NodeProcess::find(folder, node.name); process && !process->wait_for_exit(2s)) {
        return fail(Code::exists,
                    fmt::format("{0} is running; stop it with `wick node stop {0}` first", node.name));
      }
    }
    WICK_TRY(move_local_nodes(folder, nodes));
    command.note_change("the new addresses stay");
  }
  return command.on_loop([&]() -> Result<void> {
    const Instant deadline = command.loop().now() + command.given_timeout().value_or(kTimeToCatchUp);
    if (nodes.size() > 1 && !new_address) command.note_change("the other nodes may have started");
    const auto waiting_for =
        WICK_TRY(start_nodes(command.loop(), folder, nodes, Goal::nodes_ready, deadline));
    if (command.json()) return print_json({{"ready", waiting_for.empty()}, {"waiting_for", waiting_for}});
    return print_line(waiting_for.empty() ? "started"
                                          : "started; still waiting for " + printable(waiting_for));
  });
}

Result<void> node_stop_command(Command& command) {
  std::vector<std::string> names;
  command.argument("NAME", names, "the nodes to stop");
  command.parse();
  WICK_TRY(stop_nodes(command.folder(), WICK_TRY(find_nodes(command.folder(), names)), SIGTERM));
  return {};
}

Result<void> node_restart_command(Command& command) {
  std::vector<std::string> names;
  command.argument("NAME", names, "the nodes, which restart one at a time");
  command.parse();
  const Folder& folder = command.folder();
  const auto nodes = WICK_TRY(find_nodes(folder, names));
  WICK_TRY(require_owner(folder));
  return command.on_loop([&]() -> Result<void> {
    LinuxLoop& loop = command.loop();
    for (const ListedNode& node : nodes) {
      const Instant deadline = loop.now() + command.timeout();
      if (node.role == Role::server && node_pid(folder, node.name))
        WICK_TRY(survey_when_whole(loop, folder, deadline));
      WICK_TRY(stop_nodes(folder, {&node, 1}, SIGTERM));
      command.note_change("the nodes up to " + node.name + " have been stopped or restarted");
      const auto waiting_for = WICK_TRY(start_nodes(loop, folder, {&node, 1}, Goal::nodes_ready, deadline));
      if (!waiting_for.empty()) return fail(Code::timeout, "restarted, but still waiting for " + waiting_for);
    }
    return {};
  });
}

Result<void> node_run_command(Command& command) {
  std::optional<std::string> name;
  command.argument("NAME", name, "the node (default: `node` in wick.toml)");
  command.parse();
  if (!name) name = WICK_TRY(read_settings(command.folder())).node;
  if (!name) command.wrong_usage("NAME is required");
  const Folder& folder = command.folder();
  // This is no failure, since a service manager would then start the node again for ever.
  if (!is_present(folder.node_file(*name)) && is_present(folder.expelled_mark(*name))) {
    print_error(*name + " has left the cluster, so there is nothing to run");
    return {};
  }
  return run_node(folder, *name);
}

}  // namespace wick::cli
