// A folder that is revoked by its name stays in reach of whoever can look that name up. So their open files
// and present folders take the new capability from the parent, as a path would.
//
// All the paths to a file that is being written share one inode, which hangs under one of them. If that path
// ends, the inode goes over to another that the mount knows.
#pragma once

#include <array>
#include <span>

#include "mount/files/inodes.h"
#include "wick/names.h"

namespace wick::mount {

// Gives the folder, and those above it, the capabilities that their names now have. It blocks.
// True if any has changed.
bool follow_revocations(const Client& client, const InodeRef& folder);
// The same for an open file, which may also get another folder.
bool find_working_path(const Client& client, Inodes& inodes, Inode& file);
// Never blocks, and so knows only of the ends that this node has heard of.
bool has_lost_its_path(const Client& client, const Inode& file);

// True if the servers say that the share through which it was opened has ended, and no other leads to it.
bool has_no_path(const Client& client, Inodes& inodes, const InodeRef& inode);

// What a save of these files, or a change in these folders, would be sent with.
std::vector<Capability> capabilities_of(std::span<const InodeRef> inodes);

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

// The same for an attempt that uses all these files and folders.
auto past_revocations(const Client& client, Inodes& inodes, std::span<const InodeRef> used,
                      const auto& attempt) {
  for (;;) {
    const std::vector<Capability> tried = capabilities_of(used);
    auto result = attempt();
    if (result || result.error().code != Code::bad_capability) return result;
    bool changed = false;
    for (const InodeRef& each : used)
      changed |=
          each->directory ? follow_revocations(client, each) : find_working_path(client, inodes, *each);
    if (!changed && capabilities_of(used) == tried) return result;
  }
}

auto past_revocations(const Client& client, Inodes& inodes, Inode& file, const auto& attempt) {
  return past_revocations(client, inodes, std::array{file.shared_from_this()}, attempt);
}

}  // namespace wick::mount
