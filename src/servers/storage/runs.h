// A hard disk moves 1.5 MB in the time of one seek. So servers copy and check a blob's data in *runs* of
// chunks, each of which is read together.
#pragma once

#include "client/files/hash_tree.h"

namespace wick::files {

inline constexpr size_t kChunksInARun = 16;

std::vector<Hash> distinct_children(const Bytes& node);
// The hashes of those chunks whose bytes fit them.
std::vector<Hash> sound_among(Loop& loop, std::span<const Chunk> chunks);

// Visits the data chunks below a root, `width` runs at a time. `read_node` gives the other nodes of the tree.
Result<void> visit_runs(Loop& loop, uint64_t file_size, const Bytes& root, size_t width,
                        const std::function<Result<Bytes>(const Hash&)>& read_node,
                        const std::function<Result<void>(std::span<const Hash>)>& visit);

}  // namespace wick::files
