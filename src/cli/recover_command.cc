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

std::string time_text(int64_t wall_time) {
  return fmt::format("{:%F %R}", fmt::localtime(wall_time / kNanosecondsInASecond));
}

std::string fate_of(const RecoveryPlan::Group& group) {
  if (group.source.empty()) return "no copy, so all that it held is lost, and it starts again empty";
  if (group.whole) return "nothing is missing, unless whole machines have gone back";
  if (group.wall_time == 0) return "any number of changes may be lost";
  return fmt::format("changes after {} may be lost", time_text(group.wall_time));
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
  for (const auto& [name, wall_time] : plan.old_heirs) {
    text += fmt::format("{} started with {}, so files whose bytes the others lack may be lost\n",
                        printable(name), wall_time == 0 ? "no data" : "data of " + time_text(wall_time));
  }
  if (!plan.groups[kRunGroup].whole)
    text += "unfinished jobs may have run since, so they are paused until `wick resume`\n";
  if (!std::ranges::all_of(std::span(plan.groups).subspan(kFirstNameGroup), &RecoveryPlan::Group::whole))
    text +=
        "running tasks may have lost what they saved, so they end as lost\n"
        "a symlink or link that was moved under 0.3.0 or earlier can vanish, and `wick fsck` cannot tell\n";
  for (const auto& [ip, wall_time] : plan.witnesses)
    text += fmt::format("{} has seen changes until {}, which are missing\n", Address{ip}.ip_text(),
                        time_text(wall_time));
  if (!plan.witnesses.empty())
    text += "if the servers were put back on copies, every change since those were made is lost\n";
  return text;
}

Json plan_json(const RecoveryPlan& plan) {
  Json report = {{"groups", Json::array()}, {"left_out", Json::array()}, {"witnesses", Json::array()}};
  for (const RecoveryPlan::Group& group : plan.groups) {
    report["groups"].push_back(
        {{"name", group_name(group.id)},
         {"from", group.source.empty() ? Json() : Json(group.source)},
         {"may_lose_after", group.whole ? Json() : Json(group.wall_time / kNanosecondsInASecond)}});
  }
  for (const RecoveryPlan::LeftOut& server : plan.left_out)
    report["left_out"].push_back({{"name", server.name}, {"running", server.running}});
  for (const auto& [ip, wall_time] : plan.witnesses)
    report["witnesses"].push_back(
        {{"address", Address{ip}.ip_text()}, {"saw_until", wall_time / kNanosecondsInASecond}});
  return report;
}

Result<void> excuse(Command& command, const std::string& witness, bool yes) {
  const std::optional<Address> address = Address::parse(witness + ":1");
  if (!address) command.wrong_usage("--excuse takes a machine's IP address");
  if (!yes)
    WICK_TRY(confirm(fmt::format("Give up any changes that {} has seen and the servers lack?", witness)));
  WICK_TRY(command.on_loop(
      [&] { return excuse_witness(command.loop(), command.folder(), address->ip, command.timeout()); }));
  return command.json() ? print_json({{"excused", witness}}) : print_line("excused");
}

}  // namespace

Result<void> recover_command(Command& command) {
  std::vector<std::string> names;
  bool excusing = false;
  bool yes = false;
  command.argument("SERVER", names, "every server whose data is to be used");
  command.flag("--excuse", excusing,
               "instead, name the address of one machine that has seen another history");
  command.flag("--yes", yes, "do not ask");
  command.parse();
  if (excusing && names.size() > 1) command.wrong_usage("--excuse takes one address");
  if (excusing) return excuse(command, names.front(), yes);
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
