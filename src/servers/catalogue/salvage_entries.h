// The part of salvage that no file's or directory's record can guide: counts of hard links, and the symlinks
// and links that have been moved between groups. See salvage.h.
#pragma once

#include "servers/common/context.h"

namespace wick::files {

// For the group's link sets and files. The first name group also answers for all symlinks and links.
Result<void> salvage_entries(ServerContext& context, GroupId group);

}  // namespace wick::files
