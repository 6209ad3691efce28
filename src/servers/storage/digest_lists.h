// The leaf digests of stretches of files, which many readers ask for at about the same time. Only stored
// hashes go into them, so no data is read.
#pragma once

#include "platform/recent_map.h"
#include "servers/storage/leaf_hash_cache.h"

namespace wick::files {

class DigestLists {
 public:
  using ReadNode = std::function<Result<Bytes>()>;

  DigestLists(Loop& loop, LeafHashCache& hashes) : loop_(loop), hashes_(hashes) {}

  // Of the node's children from the first on, with zeros for each whose hashes are not stored.
  Result<Bytes> get(const BlobId& blob, const Hash& node, uint32_t first, const ReadNode& read_node);
  // For when any of the stored hashes have been replaced.
  void doubt_all() { ++doubts_; }

 private:
  // The blob is in the key, so that a reader learns nothing of other files' chunks.
  using Key = std::tuple<BlobId, Hash, uint32_t>;
  struct KeyHasher {
    size_t operator()(const Key& key) const {
      return FirstWord()(std::get<0>(key)) ^ (FirstWord()(std::get<1>(key)) + std::get<2>(key));
    }
  };
  struct List {
    Bytes digests;
    Instant good_until = Instant::min();
    uint64_t doubts = 0;  // As they stood when it was begun.
    bool is_being_made = false;
  };

  Result<List> make(const Key& key, const ReadNode& read_node);

  Loop& loop_;
  LeafHashCache& hashes_;
  RecentMap<Key, List, KeyHasher> lists_{2048};  // At most 16 MiB, for 128 GiB of files.
  uint64_t doubts_ = 0;
  Signal made_{loop_};
};

}  // namespace wick::files
