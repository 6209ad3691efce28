#include "servers/storage/leaf_hash_cache.h"

#include "client/files/leaf_hashes.h"

namespace wick::files {
namespace {

// These take 37 MB, and cover 4 GiB of files.
constexpr size_t kMostChunks = 16'384;

}  // namespace

LeafHashCache::Vouched LeafHashCache::keep(const Key& key, const Bytes& hashes) {
  if (oldest_first_.size() == kMostChunks) {
    kept_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  oldest_first_.push_back(key);
  return kept_[key] = {hashes, leaf_digest_of(key.second, hashes.view())};
}

Result<std::optional<LeafHashCache::Vouched>> LeafHashCache::find(const Key& key, LeafSource source) {
  if (const auto found = kept_.find(key); found != kept_.end()) return found->second;
  const Bytes hashes = WICK_TRY(holdings_.leaf_hashes(key.first, key.second, source));
  if (hashes.empty() && source == LeafSource::stored) return std::nullopt;
  // A recheck may have ended meanwhile.
  const auto found = kept_.find(key);
  return found != kept_.end() ? found->second : keep(key, hashes);
}

Result<LeafHashCache::Vouched> LeafHashCache::get(const BlobId& blob, const Hash& chunk) {
  return *WICK_TRY(find({blob, chunk}, LeafSource::stored_if_any));
}

Result<std::optional<LeafHashCache::Vouched>> LeafHashCache::get_stored(const BlobId& blob,
                                                                        const Hash& chunk) {
  return find({blob, chunk}, LeafSource::stored);
}

Result<LeafHashCache::Vouched> LeafHashCache::recheck(const BlobId& blob, const Hash& chunk) {
  kept_.erase({blob, chunk});
  return keep({blob, chunk}, WICK_TRY(holdings_.leaf_hashes(blob, chunk, LeafSource::chunk)));
}

}  // namespace wick::files
