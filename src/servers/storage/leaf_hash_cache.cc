#include "servers/storage/leaf_hash_cache.h"

#include "client/files/leaf_hashes.h"

namespace wick::files {
namespace {

// These take 37 MB, and cover 4 GiB of files.
constexpr size_t kMostChunks = 16'384;

}  // namespace

Result<LeafHashCache::Vouched> LeafHashCache::get(const BlobId& blob, const Hash& chunk) {
  const Key key{blob, chunk};
  auto found = kept_.find(key);
  if (found == kept_.end()) {
    const Bytes hashes = leaf_hashes_of(WICK_TRY(holdings_.read_verified(blob, chunk)));
    ++loop_.counter("file_chunks_vouched_total");
    if (oldest_first_.size() == kMostChunks) {
      kept_.erase(oldest_first_.front());
      oldest_first_.pop_front();
    }
    oldest_first_.push_back(key);
    found = kept_.insert_or_assign(key, Vouched{hashes, leaf_digest_of(chunk, hashes.view())}).first;
  }
  return found->second;
}

}  // namespace wick::files
