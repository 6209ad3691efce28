// `wick cap`: showing, restricting, revoking and recovering capabilities.
#include <csignal>

#include "cli/output.h"
#include "cli/with_target.h"
#include "client/connect/target_text.h"
#include "client/names/custody.h"
#include "wick/service.h"

namespace wick::cli {
namespace {

// The link would get the new capability, and the directory's home would stop working. That is the opposite of
// ending a share, and removing the link next would leave the tree with no name.
Result<void> refuse_link_to_directory(Names& names, const Target& target) {
  if (target.names.empty()) return {};
  const Entry entry = WICK_TRY(names.lookup(target));
  if (entry.kind != EntryKind::directory || entry.home || !entry.capability.allows(kOwn)) return {};
  return fail(Code::invalid,
              "this is a link, and revoking through it would cut off the directory's home; to end a share, "
              "revoke the home's path, or give --link to make this the only name that works");
}

Result<void> print_capability(const Command& command, const Capability& capability) {
  if (!command.json()) return print_line(capability.text());
  return print_json({{"capability", capability.text()}, {"rights", rights_text(capability.rights)}});
}

}  // namespace

Result<void> cap_show_command(Command& command) {
  std::string text;
  command.argument("TARGET", text, "a path or a capability");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& target) -> Result<void> {
    if (target.names.empty())
      WICK_TRY(object::info(client.session.kernel(), target.start, client.deadline()));
    return print_capability(command, WICK_TRY(capability_at(client, text)));
  });
}

Result<void> cap_restrict_command(Command& command) {
  std::string text;
  std::string letters;
  command.argument("TARGET", text, "a path or a capability");
  command.argument("RIGHTS", letters,
                   "those to keep: any of r (read), w (write), d (destroy) and o (revoke)");
  command.parse();
  const Result<Rights> keep = parse_rights(letters);
  if (!keep) command.wrong_usage(keep.error().message);
  return with_target(command, text, [&](Client& client, Names& names, const Target&) -> Result<void> {
    const Capability held = WICK_TRY(capability_at(client, text));
    return print_capability(command, WICK_TRY(names.share(held, *keep)));
  });
}

Result<void> cap_revoke_command(Command& command) {
  std::string text;
  bool through_link = false;
  command.flag("--link", through_link, "even through a link to a directory, whose home then stops working");
  command.argument("TARGET", text, "a path, whose entry gets the new capability; or a capability");
  command.parse();
  // Dying of a closed pipe would lose the new capability.
  std::signal(SIGPIPE, SIG_IGN);
  return with_target(command, text, [&](Client& client, Names& names, const Target& target) -> Result<void> {
    if (!through_link) WICK_TRY(refuse_link_to_directory(names, target));
    return print_capability(command, WICK_TRY(revoke_at(client, text)));
  });
}

Result<void> cap_recover_command(Command& command) {
  std::string text;
  command.argument("TARGET", text,
                   "a path, whose entry gets the present capability; or a revoked capability");
  command.parse();
  return with_target(command, text, [&](Client& client, Names&, const Target& target) -> Result<void> {
    return print_capability(command, WICK_TRY(recover_capability(client, command.folder(), target)));
  });
}

}  // namespace wick::cli
