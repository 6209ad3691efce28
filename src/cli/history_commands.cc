// `wick history`, `wick restore` and `wick forget`.
#include <fmt/format.h>

#include "cli/entry_output.h"
#include "cli/rolled_back.h"
#include "cli/time_text.h"
#include "cli/with_target.h"
#include "client/connect/node_names.h"
#include "client/jobs/present_folder.h"
#include "client/names/past_versions.h"
#include "client/names/trees.h"

namespace wick::cli {
namespace {

// An event has no capability, and one whose entry has been forgotten has only its version.
Json past_json(const PastEntry& past) {
  Json item = entry_json(past.entry);
  if (past.entry.capability == Capability()) item["capability"] = nullptr;
  item.update(author_json(past.by));
  item["ended"] = past.ended;
  item["ending"] = ending_name(past);
  item["ended_by"] = author_json(past.ended_by);
  item["removed"] = past.removed;
  item["unfinished"] = past.unfinished;
  item["tidied"] = past.tidied;
  if (!past.moved_to.empty()) item["moved_to"] = past.moved_to;
  return item;
}

std::string ending_text(const PastEntry& past) {
  std::string how(ending_name(past));
  if (!past.moved_to.empty()) how += " to " + printable(past.moved_to);
  if (past.moved_to.empty() && past.event == NameEvent::moved) how += " to another directory";
  return fmt::format("{} {}{}{}", how, time_text(past.ended), author_text(past.ended_by),
                     past.tidied ? ", by the program that made it" : "");
}

std::string past_line(const PastEntry& past) {
  const bool has_entry = past.event == NameEvent::none || past.entry.changed != 0;
  const std::string writer = author_text(past.by);
  return fmt::format("{}{}{}  ({})\n", has_entry ? entry_line(past.entry) : printable(past.entry.name),
                     writer.empty() ? "" : " ", writer, ending_text(past));
}

Result<std::vector<PastEntry>> history_with_nodes(Names& names, const Target& target, HistoryScope scope,
                                                  const NodeNames& nodes) {
  std::vector<PastEntry> versions = WICK_TRY(names.history(target, scope));
  for (PastEntry& past : versions) {
    for (Author* author : {&past.by, &past.ended_by}) *author = nodes.named(*author);
  }
  return versions;
}

Result<void> restore_at(Command& command, const std::string& text, const std::string& time_text,
                        const std::optional<std::string>& to, bool is_dry_run) {
  const Result<GivenTime> given = read_time(time_text);
  if (!given) command.wrong_usage(given.error().message);
  return with_target(command, text, [&](Client& client, Names& names, const Target&) -> Result<void> {
    const Target tree = WICK_TRY(named_target(client, text));
    const int64_t time =
        given->ago ? WICK_TRY(trees::servers_time(client, tree)) - given->ago->count() : given->time;
    Json changes = Json::array();
    std::string lines;
    trees::RestoreAt options{.is_dry_run = is_dry_run, .report = print_error, .remark = print_error};
    if (to) options.to = WICK_TRY(names.target(*to));
    options.tell = [&](std::string_view verb, std::string_view path) {
      if (is_dry_run && command.json()) changes.push_back({{"action", verb}, {"path", path}});
      if (is_dry_run && !command.json()) lines += fmt::format("{} {}\n", verb, printable(path));
    };
    const Result<RolledBack> done = trees::restore_at(client, tree, time, options);
    WICK_TRY(write_out(lines));
    if (is_dry_run) return !done ? fail(done.error()) : command.json() ? print_json(changes) : Result<void>();
    return command.json() ? print_json(rolled_back_json(WICK_TRY(done)))
                          : print_line(rolled_back_line(WICK_TRY(done)));
  });
}

}  // namespace

Result<void> history_command(Command& command) {
  std::string text;
  bool all = false;
  command.flag("-a,--all", all, "also moves, changes of attributes, revocations and `forget`");
  command.argument("TARGET", text, "a name, which need not exist now");
  command.parse();
  return with_target(command, text, [&](Client&, Names& names, const Target& target) -> Result<void> {
    const NodeNames nodes(command.folder());
    const auto versions =
        WICK_TRY(history_with_nodes(names, target, all ? HistoryScope::all : HistoryScope::versions, nodes));
    if (Result<Entry> present = versions.empty() ? names.lookup(target) : Entry(); !present) {
      const auto events = history_with_nodes(names, target, HistoryScope::all, nodes);
      if (events && !events->empty()) present.error().message += ": it was " + ending_text(events->back());
      return fail(present.error());
    }
    Json list = Json::array();
    std::string lines;
    for (const PastEntry& past : versions) {
      list.push_back(past_json(past));
      lines += past_line(past);
    }
    return command.json() ? print_json(list) : write_out(lines);
  });
}

Result<void> restore_command(Command& command) {
  std::string text;
  std::optional<std::string> version_text;
  bool recursive = false;
  std::optional<Duration> within;
  trees::AlsoRestore also;
  std::optional<std::string> at;
  std::optional<std::string> to;
  bool is_dry_run = false;
  command.flag("-r,--recursive", recursive, "bring back every name that was removed at or below TARGET");
  command.option("--within", within, "with -r: only those removed this recently");
  command.flag("--tidied", also.tidied,
               "with -r: also names that were removed by the programs that made them");
  command.flag("--overwritten", also.overwritten,
               "with --within: also give each file the first version that it lost in that time");
  command.option("--at", at, "with -r: make the tree as it was then, such as 2h, or 'yesterday 18:00'");
  command.option("--to", to, "with --at: make it under this new name instead");
  command.flag("--dry-run", is_dry_run, "with --at: only list what would change");
  command.argument("TARGET", text, "the name to bring back");
  command.argument("VERSION", version_text, "one that `wick history` lists; the latest by default");
  command.parse();
  if (recursive ? version_text.has_value() : within || also.tidied || also.overwritten)
    command.wrong_usage("give either a VERSION, or -r with its options");
  if (also.overwritten && !within)
    command.wrong_usage("--overwritten needs --within, to say how far to go back");
  if (at ? !recursive || within || also.tidied : to || is_dry_run)
    command.wrong_usage("--at goes with -r, and only --to and --dry-run go with it");
  if (recursive) command.time_each_step();
  if (at) return restore_at(command, text, *at, to, is_dry_run);
  std::optional<uint64_t> version;
  if (version_text) {
    const auto read = read_value(version_text->substr(version_text->starts_with('v') ? 1 : 0), version);
    if (!read) command.wrong_usage(read.error().message);
  }
  return with_target(command, text, [&](Client& client, Names& names, const Target& target) -> Result<void> {
    if (!recursive) {
      const Entry entry = WICK_TRY(names.restore(target, version));
      return command.json() ? print_json(entry_json(entry)) : print_line(entry_line(entry));
    }
    const Target top = WICK_TRY(named_target(client, text));
    const trees::Restored restored =
        WICK_TRY(trees::restore(client, top, within, print_error, print_error, also));
    if (restored.tidied_left > 0)
      print_error("--tidied also brings back what programs removed themselves, such as journals and locks");
    if (restored.overwritten_left > 0) print_error("--overwritten also brings back what was overwritten");
    if (restored.names == 0) return fail(Code::not_found, "nothing was restored");
    return command.json() ? print_json({{"restored", restored.names}})
                          : print_line(fmt::format("names restored: {}", restored.names));
  });
}

Result<void> forget_command(Command& command) {
  std::string text;
  bool recursive = false;
  command.flag("-r,--recursive", recursive, "also every name below TARGET");
  command.argument("TARGET", text, "a name, which need not exist now");
  command.parse();
  if (recursive) command.time_each_step();
  return with_target(command, text, [&](Client& client, Names& names, const Target& target) {
    return recursive ? trees::forget(client, target, print_error) : names.forget(target);
  });
}

}  // namespace wick::cli
