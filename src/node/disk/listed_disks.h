// A server's list of disks on Linux: the file nodes/NAME/disks.toml, which the running server follows. With
// no such file, its only disk is its data folder.
#pragma once

#include "client/connect/folder.h"
#include "client/connect/node_config.h"
#include "servers/storage/disk_list.h"
#include "wick/loop.h"

namespace wick {

// A disk within the data folder has a name that starts with this.
inline constexpr std::string_view kInnerDiskPrefix = "disk";

Result<DiskList> read_disk_list(const Folder& folder, const std::string& server);
Result<void> write_disk_list(const Folder& folder, const std::string& server, const DiskList& list);
// The form in which the list has it. A relative path is taken to be within the data folder.
Result<std::string> listed_path(const Folder& folder, const std::string& server, const Path& path);

// The rest are called on the loop.

// Labels the disks, and adds them to the list in memory. One that was retiring stays after all.
Result<void> add_disks(Loop& loop, const Folder& folder, const NodeConfig& config,
                       std::span<const std::string> paths, DiskList& list);

// The id in the label of the disk that is there now; 0 for the data folder.
Result<uint64_t> id_of_disk(Loop& loop, const Folder& folder, const NodeConfig& config,
                            const std::string& path);

// For a server that is starting. If its data folder is empty, the disks that were within it are made again.
Result<DiskSource> open_listed_disks(Loop& loop, const Folder& folder, const NodeConfig& config);

}  // namespace wick
