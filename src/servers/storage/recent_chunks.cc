#include "servers/storage/recent_chunks.h"

namespace wick::files {
namespace {

// These take 25 MB, and cover 64 GiB.
constexpr size_t kMostRemembered = 1 << 18;

}  // namespace

std::shared_ptr<void> RecentChunks::take_turn(std::vector<Hash> hashes) {
  freed_.wait_for([&] {
    return std::ranges::none_of(hashes, [&](const Hash& hash) { return being_copied_.contains(hash); });
  });
  being_copied_.insert(hashes.begin(), hashes.end());
  return {this, [this, hashes = std::move(hashes)](void*) {
            for (const Hash& hash : hashes) being_copied_.erase(hash);
            freed_.notify_all();
          }};
}

std::optional<BlobId> RecentChunks::blob_with(const Hash& hash) const {
  const auto found = blobs_.find(hash);
  return found == blobs_.end() ? std::nullopt : std::optional(found->second);
}

// Hashes are random, so dropping a neighbour is as good as dropping one at random.
void RecentChunks::note(const Hash& hash, size_t size, const BlobId& blob) {
  if (size != kChunkSize) return;
  const auto next = std::next(blobs_.insert_or_assign(hash, blob).first);
  if (blobs_.size() > kMostRemembered) blobs_.erase(next == blobs_.end() ? blobs_.begin() : next);
}

}  // namespace wick::files
