// `wick changes`.
#include <fmt/format.h>

#include "cli/entry_output.h"
#include "cli/with_target.h"
#include "client/connect/node_names.h"
#include "client/names/change_feed.h"
#include "platform/linux/offloaded.h"
#include "protocol/outage.h"

namespace wick::cli {
namespace {

Json change_json(const Change& change) {
  Json item{{"action", action_name(change)},
            {"path", change.path},
            {"other_path", change.other_path.empty() ? Json() : Json(change.other_path)},
            {"kind", change.what == ChangeKind::forgotten ? Json() : Json(kind_name(change.kind))},
            {"version", change.version},
            {"time", change.time}};
  item.update(author_json(change.by));
  return item;
}

// A move within the tree takes one line.
std::string change_line(const Change& change) {
  const bool is_paired = !change.other_path.empty();
  if (is_paired && change.what == ChangeKind::moved_in) return "";
  return fmt::format("{}  {:<9}  {}{}{}\n", time_text(change.time), is_paired ? "moved" : action_name(change),
                     printable(change.path), is_paired ? " -> " + printable(change.other_path) : "",
                     author_text(change.by));
}

}  // namespace

Result<void> changes_command(Command& command) {
  std::string text;
  std::optional<Duration> since;
  std::optional<std::string> user;
  bool follows = false;
  command.option("--since", since,
                 "how far to go back; by default to all that is on record, and with -f not at all");
  command.option("--user", user, "only this user's changes");
  command.flag("-f,--follow", follows, "go on, and print each change as it comes");
  command.argument("PATH", text, "a tree, or one name");
  command.parse();
  if (follows && !since) since = Duration();
  return with_target(command, text, [&](Client& client, Names&, const Target& target) -> Result<void> {
    Loop& loop = client.session.loop();
    const NodeNames nodes(command.folder());
    ChangeFeed feed = WICK_TRY(ChangeFeed::open(client, target, text, since));
    for (Instant began = loop.now();; began = loop.now()) {
      Result<std::vector<Change>> changes = feed.next(client);
      const Duration took = loop.now() - began;
      if (!changes && (!follows || !is_outage(changes.error()))) return fail(changes.error());
      if (!changes) print_error(changes.error().message + "; trying again");
      const std::vector<std::string> omissions = std::exchange(feed.omissions, {});
      for (const std::string& line : omissions) print_error(line);
      Json list = Json::array();
      std::string lines;
      for (Change& change : std::move(changes).value_or(std::vector<Change>())) {
        if (user.value_or(change.by.user) != change.by.user) continue;
        change.by = nodes.named(change.by);
        if (command.json() && !follows) {
          list.push_back(change_json(change));
        } else {
          lines += command.json() ? json_text(change_json(change)) + "\n" : change_line(change);
        }
      }
      if (!follows && !omissions.empty()) command.exit_with(kExitError);
      if (!follows) return command.json() ? print_json(list) : write_out(lines);
      WICK_TRY(offloaded(loop, [&] { return write_out(lines); }));
      loop.sleep_for(rest_after(took));
    }
  });
}

}  // namespace wick::cli
