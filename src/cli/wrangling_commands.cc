// Commands that decide who goes first and where: tags, counted limits, and rushed jobs.
#include <fmt/format.h>

#include "cli/job_options.h"
#include "cli/output.h"
#include "client/connect/text.h"
#include "protocol/cluster.h"

namespace wick::cli {
namespace {

Result<void> print_limits(const Command& command, const proto::PoolStatus& pool,
                          const std::optional<std::string>& only) {
  constexpr std::string_view kRow = "{:<20} {:>8} {:>8} {:>8}  {}\n";
  std::string text = fmt::format(kRow, "NAME", "COUNT", "IN USE", "WITHHELD", "PER");
  Json limits = Json::array();
  for (const proto::LimitStatus& limit : pool.limits()) {
    if (only && limit.name() != *only) continue;
    text += fmt::format(kRow, printable(limit.name()), limit.count(), limit.in_use(), limit.withheld(),
                        limit.per_machine() ? "machine" : "task");
    limits.push_back({{"name", limit.name()},
                      {"count", limit.count()},
                      {"in_use", limit.in_use()},
                      {"withheld", limit.withheld()},
                      {"per_machine", limit.per_machine()}});
  }
  if (only && limits.empty()) return fail(Code::not_found, "there is no limit " + printable(*only));
  return command.json() ? print_json({{"limits", limits}}) : write_out(text);
}

}  // namespace

Result<void> tag_command(Command& command) {
  std::string tag;
  std::vector<std::string> names;
  bool undo = false;
  command.argument("TAG", tag, "such as houdini20");
  command.argument("PROCESSOR", names, "it keeps the tag when it restarts");
  command.flag("--undo", undo, "take the tag away");
  command.parse();
  return command.with_client([&](Client& client) { return Jobs(client).tag(tag, names, !undo); });
}

Result<void> limit_command(Command& command) {
  std::optional<std::string> name;
  std::optional<std::string> count_text;
  command.argument("NAME", name, "what jobs ask for with --uses");
  command.argument("COUNT", count_text, "how many units there are; `none` lifts the limit");
  bool per_machine = false;
  command.flag("--per-machine", per_machine, "the tasks on one processor share their units");
  command.parse();
  if (per_machine && !count_text) command.wrong_usage("--per-machine goes with a NAME and a COUNT");
  std::optional<uint32_t> count;
  if (count_text && *count_text != "none" && !read_number(*count_text, count.emplace()))
    command.wrong_usage("the count is a whole number, or `none`");
  return command.with_client([&](Client& client) -> Result<void> {
    if (count_text) return Jobs(client).set_limit(*name, count, per_machine);
    return print_limits(command, WICK_TRY(Jobs(client).pool()), name);
  });
}

Result<void> rush_command(Command& command) {
  std::string word;
  bool preempt = false;
  bool undo = false;
  command.argument("JOB", word, "anyone's, by its id");
  command.flag("--preempt", preempt, "also stop other jobs' tasks to make room; they are queued again");
  command.flag("--undo", undo, "let it take its turn again");
  command.parse();
  if (preempt && undo) command.wrong_usage("--preempt and --undo do not go together");
  const Rush how = undo ? Rush::off : preempt ? Rush::preempting : Rush::ahead;
  return command.with_client([&](Client& client) -> Result<void> {
    // A wrangler cannot get a capability for another user's job, so an id is passed on as it is.
    if (uint64_t id = 0; read_number(word, id)) return Jobs(client).rush(id, how);
    const Capability job = WICK_TRY(find_job(client, word));
    if (!is_job(job)) return fail(Code::invalid, "that capability is not for a job");
    return Jobs(client).rush(WICK_TRY(checked_id(client, job)), how);
  });
}

Result<void> wrangler_command(Command& command) {
  std::string user;
  bool undo = false;
  command.argument("USER", user, "who may then rush anyone's job, and nothing more");
  command.flag("--undo", undo, "take the right away");
  command.parse();
  return command.with_client([&](Client& client) { return Jobs(client).set_wrangler(user, !undo); });
}

}  // namespace wick::cli
