// Chunks that were lately copied here, each with a blob that has it. The versions of a file are copied one by
// one, and this lets them share their chunks again.
#pragma once

#include <map>
#include <set>

#include "client/files/content.h"
#include "wick/threads.h"

namespace wick::files {

class RecentChunks {
 public:
  explicit RecentChunks(Loop& loop) : freed_(loop) {}

  // Blocks until nobody else is copying any of these chunks, and keeps others waiting while the result lives.
  std::shared_ptr<void> take_turn(std::vector<Hash> hashes);
  std::optional<BlobId> blob_with(const Hash& hash) const;
  void note(const Hash& hash, size_t size, const BlobId& blob);
  void forget(const Hash& hash) { blobs_.erase(hash); }

 private:
  std::map<Hash, BlobId> blobs_;
  std::set<Hash> being_copied_;
  Signal freed_;
};

}  // namespace wick::files
