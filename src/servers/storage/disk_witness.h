// A server's further disks are witnesses. Otherwise data folders that had gone back to a snapshot would have
// the disks erase every file that was saved since. A disk that is there at the start shows the log's progress
// (see replica/host/witness.h). Whenever it comes, it also shows the groups their points, as a client does.
//
// The file PROGRESS at the top of a disk is the progress (8), each group's point (40), and their SHA-256.
#pragma once

#include "servers/common/context.h"
#include "servers/storage/disk_list.h"
#include "wick/threads.h"

namespace wick::files {

inline constexpr std::string_view kProgressName = "PROGRESS";

// Succeeds once every group has been found to have all that the disk has seen.
Result<void> show_points(ServerContext& context, Disk& disk);
// Call it only after that, or the disk would become a witness of the wrong history.
Result<void> record_progress(ServerContext& context, Disk& disk, uint64_t progress);

// The most that any of the server's disks has. The look at one that hangs is left behind in `looks`.
uint64_t progress_on_disks(Loop& loop, Threads& looks, const DiskSource& source, const ClusterKeys& keys,
                           ServerId self);

}  // namespace wick::files
