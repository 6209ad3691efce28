// The proof of a part of a chunk. The tree has only whole chunks' hashes, so a holder verifies the chunk, and
// vouches over its own channel for the hashes of the part's leaves. The bytes may then come from anyone.
// See journal/parts-of-chunks.md.
#pragma once

#include <string>
#include <vector>

#include "client/files/leaves.h"
#include "client/files/sha256.h"

namespace wick::files {

// The SHA-256 of each leaf, one after another. The bytes start at a leaf, and are at most a chunk.
inline std::string leaf_hashes_of(const Bytes& bytes) {
  std::vector<Bytes> leaves;
  for (size_t offset = 0; offset < bytes.size(); offset += kLeafSize)
    leaves.push_back(bytes.slice(offset, kLeafSize));
  std::string hashes;
  hashes.reserve(leaves.size() * sizeof(Hash));
  for (const Hash& hash : sha256_all(leaves)) hashes += view_of(hash);
  return hashes;
}

}  // namespace wick::files
