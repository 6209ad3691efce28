// Has Linux ask a mount for a folder's names with their attributes, which it then caches.
#pragma once

#include <cstdint>

namespace wick {

// Reads the folder at that path below `root` from the start, again and again, until the answer leaves any
// offset but `more`. Blocks the system thread.
void relist(int root, const char* path, int64_t more);

}  // namespace wick
