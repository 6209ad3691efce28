// `wick du`: the bytes and files under each name of a directory, largest first.
#include <fmt/format.h>

#include <unordered_set>

#include "cli/output.h"
#include "cli/with_target.h"
#include "client/connect/text.h"
#include "client/names/tree_walk.h"

namespace wick::cli {
namespace {

struct Usage {
  std::string name;
  uint64_t bytes = 0;
  uint64_t files = 0;
};

// Counts each file once, however many names it has, and follows no link to a directory.
class Meter {
 public:
  explicit Meter(const Client& client) : walk_(client) {}

  Result<std::vector<Usage>> measure_each(const Capability& directory) {
    std::vector<Usage> found;
    const Branch top(directory);
    WICK_TRY(walk_.each_page(directory, [&](std::span<const Entry> page) -> Result<void> {
      for (const Entry& entry : page) WICK_TRY(add(top, {&entry, 1}, found.emplace_back(entry.name)));
      return {};
    }));
    return found;
  }

  bool is_whole() const { return progress_.conclude(Result<void>(), {}).has_value(); }

 private:
  Result<void> add(const Branch& parent, std::span<const Entry> entries, Usage& usage) {
    for (const Entry& entry : entries) {
      if (entry.kind != EntryKind::file || !seen_.insert(entry.capability.object).second) continue;
      usage.bytes += entry.size;
      ++usage.files;
    }
    const auto is_own = [](const Entry& entry) { return entry.kind == EntryKind::directory && entry.home; };
    return walk_.descend(parent, entries, is_own, progress_, [&](const Branch& child) {
      return walk_.each_page(child.directory(),
                             [&](std::span<const Entry> page) { return add(child, page, usage); });
    });
  }

  TreeWalk walk_;
  std::unordered_set<uint64_t> seen_;
  TreeProgress progress_{print_error};
};

Result<void> print_usage(const Command& command, std::vector<Usage> parts) {
  std::ranges::stable_sort(parts, std::greater(), &Usage::bytes);
  Usage total{"total"};
  Json entries = Json::array();
  for (const Usage& part : parts) {
    total.bytes += part.bytes;
    total.files += part.files;
    entries.push_back({{"name", part.name}, {"bytes", part.bytes}, {"files", part.files}});
  }
  if (command.json())
    return print_json({{"bytes", total.bytes}, {"files", total.files}, {"entries", entries}});
  parts.push_back(total);
  for (const Usage& part : parts) {
    WICK_TRY(print_line(fmt::format("{:>10} {:>9} {}  {}", size_text(part.bytes), part.files,
                                    part.files == 1 ? "file " : "files", printable(part.name))));
  }
  return {};
}

}  // namespace

Result<void> du_command(Command& command) {
  std::optional<std::string> text;
  command.argument("TARGET", text, "the directory or file (default: /, or in a mount the present folder)");
  command.parse();
  const auto body = [&](Client& client, Names& names, const Target& target) -> Result<void> {
    const Entry top = WICK_TRY(names.lookup(target));
    if (top.kind == EntryKind::file) return print_usage(command, {{top.name, top.size, 1}});
    if (top.kind != EntryKind::directory) return print_usage(command, {{top.name}});
    Meter meter(client);
    WICK_TRY(print_usage(command, WICK_TRY(meter.measure_each(top.capability))));
    if (!meter.is_whole()) command.exit_with(kExitError);
    return {};
  };
  return with_target(command, text.value_or("."), body);
}

}  // namespace wick::cli
