// The blobs that this server holds. A blob gathers chunks until it is sealed, which checks that its whole
// tree is on the disk and earns a receipt.
//
// Each receipt has a stamp from this server's own clock, which is stored with the blob. A sealed blob is
// erased only once every group refuses receipts with that stamp and none lists the blob (see audit.h).
// An unsealed one has no receipts, so it can go whenever its writer has.
#pragma once

#include <set>
#include <unordered_map>
#include <unordered_set>

#include "servers/file/shelf.h"

namespace wick::files {

// Who the room on the disk is for. Mending and compaction may use the reserve.
enum class Need : uint8_t { ordinary, upkeep };

class Holdings {
 public:
  Holdings(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId self);

  Shelf& shelf() { return shelf_; }
  // Tells this start's receipts from earlier ones, which may be for a disk that has gone.
  uint64_t run() const { return run_; }

  // Both block until the chunks are synced. Their hashes must have been computed or checked here.
  Result<void> put(const BlobId& blob, std::span<const Chunk> chunks, Need need);
  // The last chunk is the root. `corrupt` if any chunk of the tree is neither here nor among these.
  Result<proto::Receipt> seal(const BlobId& blob, uint64_t size, std::span<const Chunk> chunks, Need need);

  // Unverified. `corrupt` if it is not here.
  Result<Bytes> read(const BlobId& blob, const Hash& hash);
  Result<Bytes> read_verified(const BlobId& blob, const Hash& hash);

  // Its writer is still there, or has gone.
  Result<void> keep(const BlobId& blob);
  Result<void> release(const BlobId& blob);

  // Stamps are nanoseconds. They start from the wall clock, but nothing is lost if that is wrong.
  uint64_t stamp_now() const;
  uint64_t newest_stamp() const { return newest_stamp_; }
  // For a stamp that this server has given, perhaps in a run whose clock was ahead.
  void note_stamp(uint64_t stamp);
  void advance_clock_to(uint64_t stamp);
  // When the clock last started or jumped.
  Instant clock_set_at() const { return clock_set_at_; }

  // Does nothing if the blob has been sealed again, or if a draft still reads from it.
  Result<void> erase(const Seal& seal);
  // Drops abandoned uploads, and chunks that were overwritten before their blob was sealed. Returns the
  // sealed blobs that lack chunks.
  Result<std::vector<BlobId>> tidy();
  // Writes the chunk again elsewhere, unless it has moved or gone meanwhile.
  Result<void> relocate(const Indexed& entry);
  // Since the last call.
  uint64_t take_erased_bytes() { return std::exchange(erased_bytes_, 0); }

 private:
  using HashSet = std::unordered_set<Hash, FirstWord>;
  using Locked = std::shared_ptr<void>;

  Locked lock(const BlobId& blob);
  Duration idle_time(const BlobId& blob) const;
  Result<void> append(const Shelf::Access& access, std::vector<Record> records, Lane lane, Need need);
  Result<HashSet> check_tree(ChunkIndex& index, const BlobSummary& blob, const Bytes& root,
                             std::span<const Chunk> arriving);
  Result<void> erase_chunks(ChunkIndex& index, const BlobId& blob, const HashSet& except,
                            const std::optional<Seal>& seal);
  Result<void> tidy_one(const BlobId& blob);

  Loop& loop_;
  ServerId self_;
  uint64_t run_ = loop_.random_below(UINT64_MAX) + 1;
  Signer signer_;
  Instant started_;
  Instant clock_set_at_ = started_;
  uint64_t clock_offset_;
  uint64_t newest_stamp_;
  uint64_t erased_bytes_ = 0;
  std::unordered_map<BlobId, Instant, FirstWord> kept_at_;
  std::unordered_set<BlobId, FirstWord> locked_;
  Signal unlocked_;
  Shelf shelf_;
};

}  // namespace wick::files
