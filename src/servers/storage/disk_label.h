// A disk's label, the file DISK, says whose disk it is and gives it an id, by which its index is found
// wherever it is mounted. Only the operator's command writes one, so an empty mount point is never taken for
// a new disk.
//
// The file is a `DiskLabel` message, followed by its SHA-256.
#pragma once

#include <optional>

#include "platform/disk.h"
#include "protocol/cluster.h"
#include "wick/loop.h"

namespace wick::files {

using DiskId = uint64_t;

inline constexpr std::string_view kLabelName = "DISK";

std::string with_checksum(std::string bytes);
// Nothing if they are damaged.
std::optional<std::string> without_checksum(std::string_view bytes);

// Its bytes, unchecked. `not_found` if the disk has none.
Result<Bytes> read_label(Disk& disk);
// `corrupt` if the label is damaged, and `denied` if it, or any of the disk's volumes, is not this server's.
Result<DiskId> identify_disk(Disk& disk, const Bytes& label_bytes, const ClusterKeys& keys, ServerId server);

// Labels a disk that is empty, or has only this server's volumes. One that is this server's already stays as
// it is, and any other is `denied`.
Result<void> label_disk(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId server,
                        const std::string& server_name);

}  // namespace wick::files
