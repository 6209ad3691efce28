// `wick history`, `wick restore` and `wick forget`.
#include <fmt/format.h>

#include "cli/entry_output.h"
#include "cli/with_target.h"
#include "client/jobs/present_folder.h"
#include "client/names/trees.h"

namespace wick::cli {

Result<void> history_command(Command& command) {
  std::string text;
  command.argument("TARGET", text, "a name, which need not exist now");
  command.parse();
  return with_target(command, text, [&](Client&, Names& names, const Target& target) -> Result<void> {
    const std::vector<PastEntry> versions = WICK_TRY(names.history(target));
    if (versions.empty()) WICK_TRY(names.lookup(target));
    Json list = Json::array();
    std::string lines;
    for (const PastEntry& past : versions) {
      Json& item = list.emplace_back(entry_json(past.entry));
      item["ended"] = past.ended;
      item["removed"] = past.removed;
      item["unfinished"] = past.unfinished;
      const char* ending = past.removed ? "removed" : "replaced";
      lines += fmt::format("{}  ({} {})\n", entry_line(past.entry), past.unfinished ? "unfinished" : ending,
                           time_text(past.ended));
    }
    return command.json() ? print_json(list) : write_out(lines);
  });
}

Result<void> restore_command(Command& command) {
  std::string text;
  std::optional<std::string> version_text;
  bool recursive = false;
  std::optional<Duration> within;
  command.flag("-r,--recursive", recursive, "bring back every name that was removed at or below TARGET");
  command.option("--within", within, "with -r: only those removed this recently");
  command.argument("TARGET", text, "the name to bring back");
  command.argument("VERSION", version_text, "one that `wick history` lists; the latest by default");
  command.parse();
  if (recursive ? version_text.has_value() : within.has_value()) {
    command.wrong_usage("give either a VERSION, or -r with an optional --within");
  }
  if (recursive) command.time_each_step();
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
    const uint64_t restored = WICK_TRY(
        trees::restore(client, WICK_TRY(named_target(client, text)), within, print_error, print_error));
    return command.json() ? print_json({{"restored", restored}})
                          : print_line(fmt::format("names restored: {}", restored));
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
