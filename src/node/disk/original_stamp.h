// Tells the files that a server wrote itself from a copy of them, which may be any age.
//
// The *stamp* is a file whose modification time is just ahead of its change time. No program can set a
// change time, so whatever copies or restores the file leaves that at least as late as the other. Both are in
// one inode, so a power cut cannot part them. A snapshot below the file system keeps them, and is not seen.
#pragma once

#include "client/connect/folder.h"
#include "wick/error.h"

namespace wick {

// False if there is no stamp, as in the data of earlier releases.
bool is_copied_data(const Path& data);
// It blocks.
Result<void> stamp_as_original(const Path& data);

}  // namespace wick
