// A command is a client of its own, so a mount's fence does not stop it if its caller has lost a lock there.
#pragma once

#include "cli/command.h"

namespace wick::cli {

// Runs the command. If it is one that saves, removes or starts work, its changes and jobs carry its caller's
// exclusive locks. Those of any mode on the files that it has inherited are also confirmed before and after.
Result<void> run_under_callers_locks(std::string_view name, Command& command,
                                     Result<void> (*function)(Command&));

}  // namespace wick::cli
