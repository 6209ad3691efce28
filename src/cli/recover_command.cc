// `wick recover`: the one way to overrule servers that wait for data which they may lack.
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "admin/recovery.h"
#include "cli/command.h"
#include "cli/confirm.h"
#include "cli/output.h"

namespace wick::cli {
namespace {

using replica::RecoveryPlan;

constexpr int64_t kNanosecondsInASecond = 1'000'000'000;

std::string fate_of(const RecoveryPlan::Group& group) {
  if (group.source.empty()) return "no copy, so it stays out of reach";
  if (group.whole) return "nothing is missing, unless whole machines have gone back";
  if (group.wall_time == 0) return "any number of changes may be lost";
  return fmt::format("changes after {:%F %R} may be lost",
                     fmt::localtime(group.wall_time / kNanosecondsInASecond));
}

std::string plan_text(const RecoveryPlan& plan) {
  std::map<std::string, std::vector<std::string>> groups_by_fate;
  for (const RecoveryPlan::Group& group : plan.groups)
    groups_by_fate[fate_of(group)].push_back(group_name(group.id));
  std::string text;
  for (const auto& [fate, groups] : groups_by_fate) {
    text += groups.size() == plan.groups.size() ? fmt::format("all groups: {}\n", fate)
                                                : fmt::format("{}: {}\n", fmt::join(groups, ", "), fate);
  }
  for (const RecoveryPlan::LeftOut& server : plan.left_out) {
    text += fmt::format("{} is left out{}, and what only it has is given up\n", printable(server.name),
                        server.running ? " although it runs" : "");
  }
  return text;
}

Json plan_json(const RecoveryPlan& plan) {
  Json report = {{"groups", Json::array()}, {"left_out", Json::array()}};
  for (const RecoveryPlan::Group& group : plan.groups) {
    report["groups"].push_back(
        {{"name", group_name(group.id)},
         {"from", group.source.empty() ? Json() : Json(group.source)},
         {"may_lose_after", group.whole ? Json() : Json(group.wall_time / kNanosecondsInASecond)}});
  }
  for (const RecoveryPlan::LeftOut& server : plan.left_out)
    report["left_out"].push_back({{"name", server.name}, {"running", server.running}});
  return report;
}

}  // namespace

Result<void> recover_command(Command& command) {
  std::vector<std::string> names;
  bool yes = false;
  command.argument("SERVER", names, "every server whose data is to be used");
  command.flag("--yes", yes, "do not ask");
  command.parse();
  return command.on_loop([&]() -> Result<void> {
    const RecoveryPlan plan = WICK_TRY(recover_servers(
        command.loop(), command.folder(), names, command.timeout(), [&](const RecoveryPlan& proposed) {
          if (!yes) return confirm(plan_text(proposed) + "Go on?");
          return command.json() ? Result<void>() : write_out(plan_text(proposed));
        }));
    return command.json() ? print_json(plan_json(plan)) : print_line("recovered");
  });
}

}  // namespace wick::cli
