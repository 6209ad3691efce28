// Commands about each show's part of the pool.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "wick/jobs.h"

namespace wick::cli {
namespace {

Result<void> print_shares(const Command& command, const proto::PoolStatus& pool,
                          const std::optional<std::string>& only) {
  constexpr std::string_view kRow = "{:<20} {:>8} {:>12}\n";
  std::string text = fmt::format(kRow, "SHOW", "WEIGHT", "CORES IN USE");
  Json shares = Json::array();
  for (const proto::ShareStatus& share : pool.shares()) {
    if (only && share.show() != *only) continue;
    text += fmt::format(kRow, share.show().empty() ? "(other jobs)" : printable(share.show()), share.weight(),
                        share.cores_in_use());
    shares.push_back(
        {{"show", share.show()}, {"weight", share.weight()}, {"cores_in_use", share.cores_in_use()}});
  }
  if (only && shares.empty()) return fail(Code::not_found, *only + " has no share of its own");
  return command.json() ? print_json({{"shares", shares}}) : write_out(text);
}

}  // namespace

Result<void> share_command(Command& command) {
  std::optional<std::string> show;
  std::optional<std::string> weight_text;
  command.argument("SHOW", show, "as jobs name it with --show");
  command.argument("WEIGHT", weight_text,
                   "its part of the pool when others want it too; `none` takes the share away");
  command.parse();
  std::optional<uint32_t> weight;
  if (weight_text && *weight_text != "none" && !read_number(*weight_text, weight.emplace()))
    command.wrong_usage("the weight is a whole number, or `none`");
  return command.with_client([&](Client& client) -> Result<void> {
    if (!weight_text) return print_shares(command, WICK_TRY(Jobs(client).pool()), show);
    WICK_TRY(Jobs(client).set_share(*show, weight));
    if (!command.json()) return {};
    return print_json({{"show", *show}, {"weight", weight ? Json(*weight) : Json()}});
  });
}

Result<void> usage_command(Command& command) {
  UsageOptions options;
  command.option("--by", options.by, "show, user, or show,user (the default)");
  command.option("--since", options.since, "count attempts that ended in that hour or later (default: 30d)");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    constexpr std::string_view kRow = "{}{}{:>10} {:>12} {:>12}\n";
    const auto column = [&](std::string_view by, std::string_view name, std::string_view otherwise = "") {
      return options.by.contains(by) ? fmt::format("{:<20} ", printable(name.empty() ? otherwise : name))
                                     : "";
    };
    const auto hours = [](double seconds) { return fmt::format("{:.3f}", seconds / (1h / 1s)); };
    std::string text = fmt::format(kRow, column("show", "SHOW"), column("user", "USER"), "ATTEMPTS",
                                   "CORE HOURS", "CPU HOURS");
    Json rows = Json::array();
    for (const PoolUsage& each : WICK_TRY(Jobs(client).usage(options))) {
      text += fmt::format(kRow, column("show", each.show, "(none)"),
                          column("user", each.user, client.login.admin_pass ? "(removed)" : "(you)"),
                          each.attempts, hours(each.core_seconds), hours(each.cpu_seconds));
      Json& row = rows.emplace_back(Json::object());
      if (options.by.contains("show")) row["show"] = each.show;
      if (options.by.contains("user")) row.update({{"user", each.user}, {"account", each.account}});
      row.update({{"attempts", each.attempts},
                  {"core_seconds", each.core_seconds},
                  {"cpu_seconds", each.cpu_seconds}});
    }
    return command.json() ? print_json({{"usage", rows}}) : write_out(text);
  });
}

}  // namespace wick::cli
