// The hashes of the leaves of the chunks whose parts have lately been asked for, with their digests.
#pragma once

#include <deque>
#include <map>

#include "client/files/leaves.h"
#include "servers/storage/holdings.h"

namespace wick::files {

class LeafHashCache {
 public:
  struct Vouched {
    Bytes hashes;
    Hash digest{};
  };

  explicit LeafHashCache(Holdings& holdings) : holdings_(holdings) {}

  // `corrupt` if the chunk had to be read, and is damaged.
  Result<Vouched> get(const BlobId& blob, const Hash& chunk);
  // The same, but nothing if the chunk would have to be read.
  Result<std::optional<Vouched>> get_stored(const BlobId& blob, const Hash& chunk);
  // For a reader's complaint: verifies the chunk, and replaces its hashes wherever they are kept.
  Result<Vouched> recheck(const BlobId& blob, const Hash& chunk);

 private:
  // The blob is in the key, so that a reader learns nothing of other files' chunks.
  using Key = std::pair<BlobId, Hash>;

  Result<std::optional<Vouched>> find(const Key& key, LeafSource source);
  Vouched keep(const Key& key, const Bytes& hashes);

  Holdings& holdings_;
  std::map<Key, Vouched> kept_;
  std::deque<Key> oldest_first_;
};

}  // namespace wick::files
