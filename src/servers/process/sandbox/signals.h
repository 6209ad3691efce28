// Ending all of a sandbox's processes at one moment, so that none takes another's death for the end of its
// input.
#pragma once

#include <sys/types.h>

#include <optional>

namespace wick::process {

// For the keeper. It stops the processes of that group, or else all, and then signals them. They act on any
// other signal than SIGKILL once they are continued.
void stop_and_signal(int signal, std::optional<pid_t> group = std::nullopt);

}  // namespace wick::process
