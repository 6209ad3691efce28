// A group that has gone back in time can have forgotten that a copy moved. Its server would then erase what
// may be the file's last copy, so the record must learn where that is.
#pragma once

#include "replica/group.h"
#include "servers/common/context.h"

namespace wick::files {

// Gives each of the group's files whose holders lack it a server that has it. A failure with one file does
// not stop the rest, and means that no bytes may be erased yet.
Result<void> adopt_stray_copies(ServerContext& context, Group& group);

}  // namespace wick::files
