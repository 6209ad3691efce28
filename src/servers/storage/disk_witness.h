// A server's further disks are witnesses of its log's progress (see replica/host/witness.h). Otherwise data
// folders that had gone back to a snapshot would have the disks erase every file that was saved since.
//
// The file PROGRESS at the top of a disk is that number (8), followed by its SHA-256.
#pragma once

#include "protocol/cluster.h"
#include "servers/storage/disk_list.h"
#include "wick/threads.h"

namespace wick::files {

inline constexpr std::string_view kProgressName = "PROGRESS";

// It never lowers what the disk has.
Result<void> record_progress(Disk& disk, uint64_t progress);

// The most that any of the server's disks has. The look at one that hangs is left behind in `looks`.
uint64_t progress_on_disks(Loop& loop, Threads& looks, const DiskSource& source, const ClusterKeys& keys,
                           ServerId self);

}  // namespace wick::files
