// A chunk is made of 64 leaves, which are the least that is fetched, verified or cached.
#pragma once

#include "client/files/hash_tree.h"

namespace wick::files {

inline constexpr size_t kLeafSize = 4 << 10;

// A bit for each leaf of a chunk, the first lowest.
using Leaves = uint64_t;
inline constexpr Leaves kAllLeaves = ~Leaves{0};
static_assert(kChunkSize == 64 * kLeafSize);

// Those that these bytes of a chunk touch.
constexpr Leaves leaves_of(size_t offset, size_t size) {
  if (size == 0) return 0;
  return (kAllLeaves << (offset / kLeafSize)) & (kAllLeaves >> (63 - (offset + size - 1) / kLeafSize));
}

// The first of the leaves, and those that follow it with no gap.
constexpr Leaves first_run(Leaves leaves) { return leaves & ~(leaves + (leaves & -leaves)); }

}  // namespace wick::files
