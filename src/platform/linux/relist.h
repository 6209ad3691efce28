// Has Linux ask a mount for a folder's names with their attributes, which it then caches.
#pragma once

#include <cstdint>

#include "platform/linux/descriptor.h"

namespace wick {

// Opens the folder at that path below `root`, and in the same mount. Blocks the system thread.
Descriptor open_beneath(int root, const char* path, uint64_t flags);

// Reads the folder at that path below `root` from the start, again and again, until the answer leaves any
// offset but `more`. Blocks the system thread.
void relist(int root, const char* path, int64_t more);

}  // namespace wick
