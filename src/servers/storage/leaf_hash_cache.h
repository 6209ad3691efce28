// The hashes of the leaves of chunks that this server has lately verified. With them at hand, a part of a
// chunk costs no more to serve than its own bytes do.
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

  LeafHashCache(Loop& loop, Holdings& holdings) : loop_(loop), holdings_(holdings) {}

  // `corrupt` if the chunk had to be read, and is damaged.
  Result<Vouched> get(const BlobId& blob, const Hash& chunk);
  void forget(const BlobId& blob, const Hash& chunk) { kept_.erase({blob, chunk}); }

 private:
  // The blob is in the key, so that a reader learns nothing of other files' chunks.
  using Key = std::pair<BlobId, Hash>;

  Loop& loop_;
  Holdings& holdings_;
  std::map<Key, Vouched> kept_;
  std::deque<Key> oldest_first_;
};

}  // namespace wick::files
