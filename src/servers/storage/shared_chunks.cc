#include "servers/storage/shared_chunks.h"

namespace wick::files {
namespace {

constexpr size_t kBlobsInAPage = 256;
// Each pass over the index looks for about this many chunks at most.
constexpr size_t kMostLacking = 1 << 20;

}  // namespace

Result<std::vector<bool>> SharedChunks::borrow(const BlobId& borrower, const BlobId& lender,
                                               std::span<const Hash> hashes) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const Semaphore::Held turn = borrowing_.acquire();
  std::vector<bool> lent;
  std::vector<Indexed> lines;
  for (const Hash& hash : hashes) {
    const std::optional<Location> location = WICK_TRY(access.index().location_of(lender, hash));
    lent.push_back(location && location->size == kChunkSize && !withheld_.contains(location->volume) &&
                   !damaged_.contains({location->volume, location->offset}));
    if (lent.back()) lines.push_back({borrower, hash, *location});
  }
  WICK_TRY(access.index().share(lines));
  chunk_store_.flush_index_soon();
  loop_.counter("file_chunks_borrowed_total") += std::ssize(lines);
  return lent;
}

void SharedChunks::note_damage(const BlobId& blob, const Hash& hash) {
  const Result<ChunkStore::Access> access = chunk_store_.access();
  if (!access) return;
  const std::optional<Location> location = access->index().location_of(blob, hash).value_or(std::nullopt);
  if (!location) return;
  // One that is forgotten is noted again when its borrower is next read.
  if (damaged_.size() == kMostDamaged) damaged_.clear();
  damaged_.emplace(location->volume, location->offset);
}

std::shared_ptr<void> SharedChunks::withhold(std::set<VolumeId> volumes) {
  WICK_CHECK(recovered() && withheld_.empty());
  withheld_ = std::move(volumes);
  std::shared_ptr<void> until(this, [this](void*) { withheld_.clear(); });
  const Semaphore::Held all = borrowing_.acquire(kMostBorrowing);
  return until;
}

// A blob's seal marks it as unchecked, so one whose lines may be lost is among those.
Result<void> SharedChunks::recover(const NodeReader& read_node) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  if (recovered()) return {};
  Lacking lacking;
  for (std::string after;;) {
    const std::vector<BlobId> page = WICK_TRY(access.index().unchecked(after, kBlobsInAPage));
    for (const BlobId& blob : page) {
      // A damaged tree is the repairer's to fetch again.
      const Result<void> listed = list_lacking(access.index(), blob, read_node, lacking);
      if (!listed && listed.error().code != Code::corrupt) return listed;
      if (lacking.size() >= kMostLacking) WICK_TRY(find_by_hash(access.index(), std::exchange(lacking, {})));
      loop_.yield();
    }
    if (page.size() < kBlobsInAPage) break;
    after = view_of(page.back());
  }
  if (!lacking.empty()) WICK_TRY(find_by_hash(access.index(), std::move(lacking)));
  recovered_at_ = chunk_store_.openings();
  return {};
}

Result<void> SharedChunks::list_lacking(ChunkIndex& index, const BlobId& blob, const NodeReader& read_node,
                                        Lacking& lacking) {
  const std::optional<Seal> seal = WICK_TRY(index.seal_of(blob));
  if (!seal || seal->blob.size <= kChunkSize) return {};
  const TreeShape shape(seal->blob.size);
  const Bytes root = WICK_TRY(read_node(blob, seal->blob.root));
  return visit_below(loop_, shape.root(), root, 1, [&](Position position, const Hash& hash) -> Result<Bytes> {
    if (position.level > 0) return read_node(blob, hash);
    if (shape.size_at(position) == kChunkSize && !WICK_TRY(index.location_of(blob, hash)))
      lacking[hash].push_back(blob);
    return Bytes();
  });
}

Result<void> SharedChunks::find_by_hash(ChunkIndex& index, Lacking lacking) {
  std::map<Hash, Location> found;
  WICK_TRY(index.visit_all(loop_, [&](const Indexed& entry) {
    if (lacking.contains(entry.hash)) found.emplace(entry.hash, entry.location);
  }));
  for (const auto& [hash, location] : found) {
    std::vector<Indexed> lines;
    for (const BlobId& blob : lacking[hash]) lines.push_back({blob, hash, location});
    WICK_TRY(index.share(lines));
    loop_.counter("file_borrowed_chunks_recovered_total") += std::ssize(lines);
    loop_.yield();
  }
  return {};
}

}  // namespace wick::files
