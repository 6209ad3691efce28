// Fetches a command's software into a processor that will probably run the next job of its kind.
// See journal/understudies.md.
#pragma once

#include "mount/prefetch/command_line.h"
#include "mount/prefetch/profile_store.h"

namespace wick::mount {

// Blocks. It only reads, and leaves out what it cannot get.
void warm_up(const Client& client, const CommandLine& command, ProfileStore& profiles);

}  // namespace wick::mount
