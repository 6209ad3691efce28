// `wick snapshot` and its subcommands.
#include <fmt/format.h>

#include "cli/entry_output.h"
#include "cli/rolled_back.h"
#include "cli/with_target.h"
#include "client/connect/node_names.h"
#include "wick/snapshots.h"

namespace wick::cli {
namespace {

Json snapshot_json(const Snapshot& snapshot, const NodeNames& nodes) {
  Json item{{"name", snapshot.name},
            {"capability", snapshot.top.text()},
            {"taken", snapshot.taken},
            {"scheduled", snapshot.scheduled}};
  item.update(author_json(nodes.named(snapshot.by)));
  return item;
}

std::string snapshot_line(const Snapshot& snapshot, const NodeNames& nodes) {
  return fmt::format("{}  {}  ({}{})\n", time_text(snapshot.taken), printable(snapshot.name),
                     snapshot.scheduled ? "scheduled" : "taken", author_text(nodes.named(snapshot.by)));
}

Result<void> print_schedule(Command& command, const std::optional<SnapshotSchedule>& schedule) {
  if (!schedule) return command.json() ? print_json(nullptr) : print_line("no schedule");
  const double seconds = std::chrono::duration<double>(schedule->every).count();
  return command.json() ? print_json({{"every", seconds}, {"keep", schedule->keep}})
                        : print_line(fmt::format("every {} s, keeping {}", seconds, schedule->keep));
}

}  // namespace

Result<void> snapshot_create_command(Command& command) {
  std::string text;
  std::string name;
  command.argument("PATH", text, "the top of the tree");
  command.argument("NAME", name, "the snapshot will be PATH/.snapshots/NAME");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    const Snapshot snapshot = WICK_TRY(Snapshots(client).create(tree, name));
    const NodeNames nodes(command.folder());
    return command.json() ? print_json(snapshot_json(snapshot, nodes))
                          : write_out(snapshot_line(snapshot, nodes));
  });
}

Result<void> snapshot_list_command(Command& command) {
  std::string text;
  command.argument("PATH", text, "the top of the tree");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    const SnapshotList all = WICK_TRY(Snapshots(client).list(tree));
    const NodeNames nodes(command.folder());
    Json list = Json::array();
    std::string lines;
    for (const Snapshot& snapshot : all.snapshots) {
      list.push_back(snapshot_json(snapshot, nodes));
      lines += snapshot_line(snapshot, nodes);
    }
    return command.json() ? print_json(list) : write_out(lines);
  });
}

Result<void> snapshot_remove_command(Command& command) {
  std::string text;
  std::string name;
  command.argument("PATH", text, "the top of the tree");
  command.argument("NAME", name, "the snapshot, which cannot be brought back");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) {
    return Snapshots(client).remove(tree, name);
  });
}

Result<void> snapshot_rollback_command(Command& command) {
  std::string text;
  std::string name;
  command.argument("PATH", text, "the top of the tree, of which a snapshot is taken first");
  command.argument("NAME", name, "the snapshot to go back to");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    const RolledBack done = WICK_TRY(Snapshots(client).roll_back(tree, name, print_error));
    return command.json() ? print_json(rolled_back_json(done)) : print_line(rolled_back_line(done));
  });
}

Result<void> snapshot_schedule_command(Command& command) {
  std::string text;
  std::optional<Duration> every;
  std::optional<uint32_t> keep;
  bool off = false;
  command.option("--every", every, "the time between snapshots, such as 1h");
  command.option("--keep", keep, "how many of them to keep");
  command.flag("--off", off, "take no more; those that were taken stay");
  command.argument("PATH", text, "the top of the tree; with no options, its schedule is shown");
  command.parse();
  if (every.has_value() != keep.has_value() || (off && every))
    command.wrong_usage("give both --every and --keep, or --off");
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    Snapshots snapshots(client);
    if (!every && !off) return print_schedule(command, WICK_TRY(snapshots.list(tree)).schedule);
    const auto schedule = off ? std::nullopt : std::optional(SnapshotSchedule{*every, *keep});
    WICK_TRY(snapshots.schedule(tree, schedule));
    return print_schedule(command, schedule);
  });
}

}  // namespace wick::cli
