// Adding and retiring the disks of a server in this machine's folder. All of these are called on the loop.
#pragma once

#include <optional>
#include <span>

#include "node/local/node_folders.h"
#include "protocol/monitor.pb.h"

namespace wick {

// Such as "working".
std::string state_name(const proto::DiskState& disk);

// For a new server's folder or disk. A processor hides only its own cluster folder's from its jobs.
Result<void> require_private_place(const Path& path);

// If the server runs, this returns once it uses them.
Result<void> add_server_disks(LinuxLoop& loop, const Folder& folder, const std::string& server,
                              std::span<const std::string> paths, Instant deadline);

// Returns once the server has let go of the disk, which it does when that disk's copies are elsewhere. After
// the deadline, they go on moving. With `at_once` nothing moves first, as if the disk had died.
Result<void> retire_server_disk(LinuxLoop& loop, const Folder& folder, const std::string& server,
                                const std::string& path, bool at_once, Instant deadline);

// For `wick up`, which has the folder locked. Every server gets at least so many disks within its data
// folder. With no number, one that has never run gets as many as the first server has there.
Result<void> give_inner_disks(LinuxLoop& loop, const Folder& folder, std::optional<uint32_t> count);

}  // namespace wick
