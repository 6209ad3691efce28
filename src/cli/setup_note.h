// A private note in the cluster's folder, from when `found` or `join` begins to set a node up until it has
// reported. It tells a second try that a node which it finds is the first try's. Its secret shows the servers
// that a used ticket was used here.
#pragma once

#include <string>

#include "cli/command.h"
#include "client/connect/node_config.h"

namespace wick::cli {

struct SetupNote {
  std::string secret;
  bool is_second_try = false;
};

// The folder must be locked. `set_up` runs on the command's loop.
Result<void> with_setup_note(Command& command, const std::string& node, Role role,
                             const std::function<Result<void>(const SetupNote&)>& set_up);

}  // namespace wick::cli
