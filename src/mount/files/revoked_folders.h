// A folder that is revoked by its name stays in reach of whoever can look that name up. So their open files
// and present folders take the new capability from the parent, as a path would.
#pragma once

#include "mount/files/inodes.h"
#include "wick/names.h"

namespace wick::mount {

// Gives the folder, and those above it, the capabilities that their names now have. It blocks.
// True if any has changed.
bool follow_revocations(const Client& client, const InodeRef& folder);

// Repeats `attempt` if it was refused for a capability of the folder, which may be null, that has a
// successor.
// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may change while this blocks.
auto past_revocations(const Client& client, InodeRef folder, const auto& attempt) {
  while (folder) {
    const Capability tried = folder->entry.capability;
    auto result = attempt();
    if (result || result.error().code != Code::bad_capability) return result;
    if (!follow_revocations(client, folder) && folder->entry.capability == tried) return result;
  }
  return attempt();
}

}  // namespace wick::mount
