// Tells a bad sector, which is damage, from a disk that is failing as a whole or for a moment, which is
// waited out. Both give EIO, but a bad sector goes on giving it while the rest of the disk works.
#pragma once

#include <functional>

#include "platform/disk.h"
#include "wick/loop.h"

namespace wick {

// Whether the device or its file system failed, as against a limit or a permission.
bool is_disk_failure(std::string_view message);

// Decides whether data that cannot be read may be given up. It may block.
using Consent = std::function<bool(const Error& failure)>;
inline bool always(const Error& /*failure*/) { return true; }

// Repeats `attempt` for as long as the disk fails it. Gives `corrupt` once it has failed in the same way for
// 10 s on a disk that otherwise works, and `consent` agrees.
Result<void> outlast_failure(Loop& loop, Disk& disk, const Consent& consent,
                             const std::function<Result<void>()>& attempt);

// Blocks until a read of the store has met a bad sector, and returns what is wrong.
Error await_bad_sector(Loop& loop, Disk& disk, Store& store, const Consent& consent);

}  // namespace wick
