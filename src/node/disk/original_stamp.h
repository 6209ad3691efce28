// Tells the files that a server wrote itself from a copy of them, which may be any age.
//
// The *stamp* is a file that is made anew each time, with a modification time just before its birth. No
// program can set a time of birth, so any file that it is copied to has another. Both are in one inode, so a
// power cut cannot part them. A snapshot below the file system keeps them, and is not seen.
//
// Failing that, the modification time is set just ahead of the change time, which no program can set either.
// But `chown` spoils such a stamp, and so does a kill while it is being set.
#pragma once

#include "client/connect/folder.h"
#include "wick/error.h"

namespace wick {

// False if there is no stamp, as in the data of earlier releases.
bool is_copied_data(const Path& data);
// It blocks.
Result<void> stamp_as_original(const Path& data);

}  // namespace wick
