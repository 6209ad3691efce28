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
  bool replaces = false;
  for (const Hash& hash : hashes) {
    const std::optional<Location> location = WICK_TRY(access.index().location_of(lender, hash));
    lent.push_back(location && location->size == kChunkSize && !withheld_.contains(location->volume) &&
                   !is_damaged(*location));
    if (!lent.back()) continue;
    lines.push_back({borrower, hash, *location});
    replaces |= WICK_TRY(access.index().location_of(borrower, hash)).value_or(*location) != *location;
  }
  WICK_TRY(access.index().share(lines));
  if (replaces) ++replacements_;
  chunk_store_.flush_index_soon();
  loop_.counter("file_chunks_borrowed_total") += std::ssize(lines);
  return lent;
}

Result<void> SharedChunks::flush_replacements() {
  const uint64_t needed = replacements_;
  if (flushed_replacements_ >= needed) return {};
  const Semaphore::Held turn = flushing_.acquire();
  if (flushed_replacements_ >= needed) return {};
  const uint64_t made = replacements_;
  WICK_TRY(WICK_TRY(chunk_store_.access()).index().flush());
  flushed_replacements_ = made;
  return {};
}

void SharedChunks::note_damage(const Location& location) {
  if (!damaged_.insert(location)) return;
  ++noted_;
  damage_noted_.notify_all();
}

void SharedChunks::await_damage(Instant deadline) {
  damage_noted_.wait_for([&] { return has_untraced_damage(); }, deadline);
}

Result<void> SharedChunks::trace_damage(const std::function<void(const BlobId&)>& visit) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const uint64_t noted = noted_;
  // The borrowing in progress may have looked at a chunk before its damage was noted.
  std::ignore = borrowing_.acquire(kMostBorrowing);
  WICK_TRY(access.index().visit_all(loop_, [&](const Indexed& entry) {
    if (is_damaged(entry.location)) visit(entry.blob);
  }));
  traced_ = noted;
  return {};
}

std::shared_ptr<void> SharedChunks::withhold(std::set<VolumeId> volumes) {
  WICK_CHECK(recovered() && withheld_.empty());
  withheld_ = std::move(volumes);
  std::shared_ptr<void> until(this, [this](void*) { withheld_.clear(); });
  const Semaphore::Held all = borrowing_.acquire(kMostBorrowing);
  return until;
}

// A blob's seal marks it as unchecked, so one whose lines may be lost is among those.
Result<void> SharedChunks::recover(const NodeReader& read_node,
                                   const std::function<Result<void>(const Blobs&)>& unearth) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  if (recovered()) return {};
  Lacking lacking;
  std::set<BlobId> incomplete;
  for (std::string after;;) {
    const std::vector<BlobId> page = WICK_TRY(access.index().unchecked(after, kBlobsInAPage));
    for (const BlobId& blob : page) {
      const Result<void> listed = list_lacking(access.index(), blob, read_node, lacking);
      if (!listed && listed.error().code != Code::corrupt) return listed;
      if (!listed) incomplete.insert(blob);
      if (lacking.size() >= kMostLacking)
        WICK_TRY(find_by_hash(access.index(), std::exchange(lacking, {}), incomplete));
      loop_.yield();
    }
    if (page.size() < kBlobsInAPage) break;
    after = view_of(page.back());
  }
  if (!lacking.empty()) WICK_TRY(find_by_hash(access.index(), std::move(lacking), incomplete));
  // An index that has been used with an older copy of the disk has erased lines that only this one needs.
  Blobs sought;
  for (const BlobId& blob : incomplete) {
    if (const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob))) sought[blob] = seal->blob;
    loop_.yield();
  }
  if (!sought.empty() && !chunk_store_.was_rebuilt()) WICK_TRY(unearth(sought));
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
    if (!WICK_TRY(index.location_of(blob, hash))) lacking[hash].push_back(blob);
    return Bytes();
  });
}

Result<void> SharedChunks::find_by_hash(ChunkIndex& index, Lacking lacking, std::set<BlobId>& incomplete) {
  std::map<Hash, Location> found;
  WICK_TRY(index.visit_all(loop_, [&](const Indexed& entry) {
    if (entry.location.size == kChunkSize && lacking.contains(entry.hash))
      found.emplace(entry.hash, entry.location);
  }));
  for (const auto& [hash, location] : found) {
    std::vector<Indexed> lines;
    for (const BlobId& blob : lacking[hash]) lines.push_back({blob, hash, location});
    WICK_TRY(index.share(lines));
    loop_.counter("file_borrowed_chunks_recovered_total") += std::ssize(lines);
    lacking.erase(hash);
    loop_.yield();
  }
  loop_.offload([&] {
    for (const auto& [hash, blobs] : std::exchange(lacking, {}))
      incomplete.insert(blobs.begin(), blobs.end());
  });
  return {};
}

}  // namespace wick::files
