// Reading saved files. Each read has its capability checked once, after it began: by the holder that it asks
// about its first bytes or, if the cache has those already, through the node's permits.
#pragma once

#include <vector>

#include "wick/files.h"

namespace wick::files {

// As `Files::read`, but each chunk's part is given by itself, which saves copying them together.
Result<std::vector<Bytes>> read_parts(const Client& client, const File& saved, uint64_t offset, size_t size);

}  // namespace wick::files
