// `wick quota` and `wick retention`.
#include <fmt/format.h>

#include "cli/output.h"
#include "cli/with_target.h"
#include "client/connect/text.h"
#include "wick/quotas.h"

namespace wick::cli {
namespace {

bool is_none(const std::string& word) { return lower_case(tidy_text(word)) == "none"; }

Result<uint64_t> parse_count(std::string_view word) {
  uint64_t count = 0;
  WICK_TRY(read_number(word, count));
  return count;
}

std::optional<uint64_t> limit_in(Command& command, const std::optional<std::string>& word,
                                 Result<uint64_t> (*parse)(std::string_view)) {
  if (!word) return std::nullopt;
  const Result<uint64_t> limit = is_none(*word) ? kNoQuota : parse(*word);
  if (!limit) command.wrong_usage(limit.error().message);
  return *limit;
}

Result<void> print_space(const Command& command, const TreeSpace& space) {
  const auto or_null = [](std::optional<uint64_t> value) { return value ? Json(*value) : Json(); };
  const TreeTotals totals = space.totals.value_or(TreeTotals());
  const uint64_t bytes = totals.bytes + totals.kept_bytes + totals.loose_bytes;
  const uint64_t files = totals.files + totals.kept_files + totals.loose_files;
  if (command.json()) {
    const auto counted = [&](uint64_t value) { return space.totals ? Json(value) : Json(); };
    return print_json({{"bytes", counted(bytes)},
                       {"files", counted(files)},
                       {"history_bytes", counted(totals.kept_bytes)},
                       {"loose_bytes", counted(totals.loose_bytes)},
                       {"most_bytes", or_null(space.most_bytes)},
                       {"most_files", or_null(space.most_files)},
                       {"over", space.is_over}});
  }
  const std::string of_bytes = space.most_bytes ? " of " + size_text(*space.most_bytes) : "";
  const std::string of_files = space.most_files ? fmt::format(" of {}", *space.most_files) : "";
  if (!space.totals) return print_line(fmt::format("not counted yet: ?{}, ?{} files", of_bytes, of_files));
  return print_line(
      fmt::format("{}{}, {}{} files; {} is in history and snapshots, and {} in bare files and logs{}",
                  size_text(bytes), of_bytes, files, of_files, size_text(totals.kept_bytes),
                  size_text(totals.loose_bytes), space.is_over ? "; OVER QUOTA" : ""));
}

}  // namespace

Result<void> quota_command(Command& command) {
  std::string text;
  std::optional<std::string> size;
  std::optional<std::string> count;
  command.argument("PATH", text, "the top of the tree");
  command.argument("SIZE", size, "the most that it may hold, such as 500G, or `none`");
  command.option("--files", count, "the most files that it may hold, or `none`");
  command.parse();
  const std::optional<uint64_t> bytes = limit_in(command, size, parse_size);
  std::optional<uint64_t> files = limit_in(command, count, parse_count);
  if (bytes == kNoQuota && !files) files = kNoQuota;
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    if (bytes || files) {
      WICK_TRY(Quotas(client).set_quota(tree, bytes, files));
      command.note_change("the quota has been set");
    }
    return print_space(command, WICK_TRY(Quotas(client).space(tree)));
  });
}

Result<void> retention_command(Command& command) {
  std::string text;
  std::optional<std::string> word;
  command.argument("PATH", text, "the top of the tree");
  command.argument("TIME", word, "such as 12h or 90d, or `none` for that of the tree above");
  command.parse();
  std::optional<Duration> retention;
  if (word && !is_none(*word)) {
    const Result<Duration> parsed = parse_duration(*word);
    if (!parsed) command.wrong_usage(parsed.error().message);
    retention = *parsed;
  }
  return with_target(command, text, [&](Client& client, Names&, const Target& tree) -> Result<void> {
    if (word) WICK_TRY(Quotas(client).set_retention(tree, retention));
    if (!word) retention = WICK_TRY(Quotas(client).space(tree)).retention;
    const double seconds = std::chrono::duration<double>(retention.value_or(0s)).count();
    if (command.json()) return print_json({{"retention", retention ? Json(seconds) : Json()}});
    return print_line(retention ? fmt::format("{} s", seconds)
                                : "that of the tree above, or else the cluster's");
  });
}

}  // namespace wick::cli
