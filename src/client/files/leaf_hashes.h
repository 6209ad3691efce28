// The proof of a part of a chunk. The tree has only whole chunks' hashes, so a holder verifies the chunk, and
// vouches over its own channel for a *digest* of the hashes of all its leaves. Those hashes
// and the bytes may then come from anyone. See journal/parts-of-chunks.md and journal/tiles-from-peers.md.
#pragma once

#include <optional>

#include "client/files/leaves.h"
#include "client/files/sha256.h"

namespace wick::files {

// The SHA-256 of each leaf, one after another. The bytes start at a leaf, and are at most a chunk.
Bytes leaf_hashes_of(const Bytes& bytes);
// It covers the chunk's own hash, since a holder has only a reader's word for where in the file a chunk lies.
Hash leaf_digest_of(const Hash& chunk, std::string_view leaf_hashes);

// What a reader can rely on about one chunk.
class PartProof {
 public:
  // `hashes` have been proved before, or are empty.
  explicit PartProof(Bytes hashes = {}) : hashes_(std::move(hashes)) {}

  // Only a holder's word counts. Anything but a hash is ignored.
  void trust(std::string_view digest);
  bool can_judge() const { return digest_ || !hashes_.empty(); }
  const Bytes& hashes() const { return hashes_; }

  // Whether leaves with the hashes `found` are the chunk's from that leaf on. `offered` is what their sender
  // says all its hashes are.
  bool admits(const Hash& chunk, size_t first_leaf, std::string_view found, std::string_view offered);

 private:
  std::optional<Hash> digest_;
  Bytes hashes_;
};

}  // namespace wick::files
