#include "cli/setup_note.h"

#include <fmt/format.h>
#include <unistd.h>

#include "capability/random_secret.h"
#include "client/connect/local_files.h"
#include "platform/encoding.h"

namespace wick::cli {

Result<void> with_setup_note(Command& command, const std::string& node, Role role,
                             const std::function<Result<void>(const SetupNote&)>& set_up) {
  const Path path = command.folder().path / fmt::format("{}-{}.unfinished", role_name(role), node);
  SetupNote note{.is_second_try = is_present(path)};
  if (!note.is_second_try)
    WICK_TRY(replace_file(path, to_hex(view_of(random_secret(command.loop()))), Access::owner));
  note.secret = WICK_TRY(read_small_file(path));
  Result<void> outcome = command.on_loop([&] { return set_up(note); });
  const bool is_unfinished = !outcome && (note.is_second_try || command.has_changed() ||
                                          outcome.error().code == Code::outcome_unknown);
  if (!is_unfinished) ::unlink(path.c_str());
  return outcome;
}

}  // namespace wick::cli
