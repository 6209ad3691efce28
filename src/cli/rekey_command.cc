// `wick cluster rekey`.
#include <fmt/format.h>

#include "admin/rekey.h"
#include "cli/command.h"
#include "cli/confirm.h"
#include "cli/output.h"
#include "client/connect/faults.h"

namespace wick::cli {
namespace {

constexpr Duration kTimeToServe = 2min;
// The other servers' machines may not have had their turn.
constexpr Duration kTimeToMeetOthers = 3s;

struct Outcome {
  std::string waiting_for;
  std::optional<Outsiders> outsiders;  // Known once the cluster serves.
  std::optional<Path> ticket;
};

// Each begins with `separator`.
std::string endings(const Rekey& rekey, std::string_view separator) {
  std::string text;
  for (const auto& [name, words] : rekey.ended_servers())
    text += fmt::format("{}{} ended: {}", separator, printable(name), printable(words));
  return text;
}

Result<void> report(const Command& command, const Rekey& rekey, const Outcome& outcome) {
  if (command.json()) {
    Json all = {{"cluster", rekey.cluster().text()},
                {"waiting_for", outcome.waiting_for},
                {"ended", rekey.ended_servers()},
                {"ticket", outcome.ticket ? Json(outcome.ticket->string()) : Json()}};
    if (const auto& others = outcome.outsiders)
      all.update({{"servers", others->servers},
                  {"processors", others->processors},
                  {"fleets", others->fleets},
                  {"users", others->users}});
    return print_json(all);
  }
  std::string text = "this machine's servers have the new secret";
  if (!outcome.waiting_for.empty()) text += ", and wait for " + printable(outcome.waiting_for);
  text += endings(rekey, "\n");
  if (outcome.ticket) {
    text += fmt::format(
        "\ncarry {} to each other server that is to remain, give it to `wick cluster rekey` there, and then "
        "delete it",
        printable(outcome.ticket->string()));
  }
  const auto list = [&](std::string_view what, const std::vector<std::string>& names) {
    if (!names.empty())
      text += fmt::format("\n{}: {}", what, printable(fmt::to_string(fmt::join(names, " "))));
  };
  if (const auto& others = outcome.outsiders) {
    list("other servers, to rekey or expel", others->servers);
    list("fleets, to expel and give new tickets", others->fleets);
    list("processors, to expel and give new tickets", others->processors);
    list("users, to `wick user renew` or remove", others->users);
  }
  return print_line(text);
}

}  // namespace

Result<void> cluster_rekey_command(Command& command) {
  std::optional<std::string> ticket;
  bool yes = false;
  bool no_start = false;
  command.argument("TICKET", ticket, "the file that this command has left on the first server");
  command.flag("--yes", yes, "do not ask first");
  command.flag("--no-start", no_start, "leave it to systemd, or to `wick node start`");
  command.parse();
  const Folder& folder = command.folder();
  WICK_TRY(read_settings(folder));
  WICK_TRY(require_owner(folder));
  const Descriptor turn = WICK_TRY(lock_folder(folder));

  return command.on_loop([&]() -> Result<void> {
    Rekey rekey = WICK_TRY(Rekey::plan(command.loop(), folder, ticket));
    if (rekey.is_news() && !yes) {
      WICK_TRY(confirm(
          "This restarts the servers here, and ends every unfinished job, login, ticket and capability "
          "that is kept as text. Names, history and files stay. Change the secret?"));
    }
    Outcome outcome;
    const Result<void> done = [&]() -> Result<void> {
      WICK_TRY(rekey.install());
      const bool is_all_here = is_made_by_up(folder);
      const auto in = [&](Duration usual) {
        return command.loop().now() + command.given_timeout().value_or(usual);
      };
      outcome.waiting_for =
          no_start ? "a start"
                   : WICK_TRY(rekey.start_servers(in(is_all_here ? kTimeToServe : kTimeToMeetOthers)));
      if (outcome.waiting_for.empty()) {
        outcome.outsiders = WICK_TRY(rekey.readmit_folder(in(kTimeToServe)));
      } else if (is_all_here && !no_start) {
        return fail(Code::timeout, "the servers wait for " + outcome.waiting_for + endings(rekey, "; "));
      }
      if (!ticket && !(outcome.outsiders && outcome.outsiders->servers.empty()))
        outcome.ticket = folder.rekey_ticket();
      return rekey.finish(outcome.ticket, !outcome.outsiders && !is_all_here);
    }();
    if (done) return report(command, rekey, outcome);
    return fail(Code::incomplete, done.error().message + "; give the command again to finish");
  });
}

}  // namespace wick::cli
