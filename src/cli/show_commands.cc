// `wick show` and its subcommands.
#include <fmt/format.h>

#include "cli/output.h"
#include "cli/with_target.h"
#include "wick/shows.h"

namespace wick::cli {
namespace {

Result<void> change_reservation(Command& command, Result<void> (Shows::*change)(const Target&)) {
  std::string text;
  command.argument("PATH", text, "a file or a folder under /shows/SHOW");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& target) {
    return (Shows(client).*change)(target);
  });
}

}  // namespace

Result<void> show_create_command(Command& command) {
  std::string show;
  command.argument("SHOW", show, "its name; a folder that is at /shows/SHOW already becomes the show");
  command.parse();
  return command.with_client([&](Client& client) { return Shows(client).create(show); });
}

Result<void> show_grant_command(Command& command) {
  std::string show;
  std::string user;
  std::string role;
  std::optional<std::string> path;
  command.argument("SHOW", show, "the show");
  command.argument("USER", user, "who gets it, in place of any role that they have");
  command.option("--role", role, "viewer, artist or lead");
  command.option("--path", path, "give only this folder of the show");
  command.parse();
  const Result<ShowRole> parsed = parse_show_role(role);
  if (!parsed) command.wrong_usage("give --role viewer, --role artist or --role lead");
  if (path && path->empty()) command.wrong_usage("--path needs a folder's name");
  return command.with_client(
      [&](Client& client) { return Shows(client).grant(show, user, *parsed, path.value_or("")); });
}

Result<void> show_revoke_command(Command& command) {
  std::string show;
  std::string user;
  command.argument("SHOW", show, "the show");
  command.argument("USER", user, "who is taken off it");
  command.parse();
  return command.with_client([&](Client& client) { return Shows(client).revoke(show, user); });
}

Result<void> show_members_command(Command& command) {
  std::string show;
  command.argument("SHOW", show, "the show");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    Json list = Json::array();
    std::string lines;
    for (const ShowMember& member : WICK_TRY(Shows(client).members(show))) {
      list.push_back({{"user", member.user},
                      {"role", show_role_name(member.role)},
                      {"path", member.path.empty() ? Json() : Json(member.path)}});
      lines += fmt::format("{:<16} {}{}\n", printable(member.user), show_role_name(member.role),
                           member.path.empty() ? "" : " of " + printable(member.path));
    }
    return command.json() ? print_json(list) : write_out(lines);
  });
}

Result<void> show_list_command(Command& command) {
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    Json list = Json::array();
    std::string lines;
    for (const Show& show : WICK_TRY(Shows(client).list())) {
      list.push_back({{"name", show.name}, {"role", show_role_name(show.role)}});
      lines += fmt::format("{:<16} {}\n", printable(show.name), show_role_name(show.role));
    }
    return command.json() ? print_json(list) : write_out(lines);
  });
}

Result<void> show_reserve_command(Command& command) { return change_reservation(command, &Shows::reserve); }
Result<void> show_release_command(Command& command) { return change_reservation(command, &Shows::release); }

}  // namespace wick::cli
