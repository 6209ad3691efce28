// Chunks that several blobs share, so that a small edit of a large file stores about the edit.
//
// A blob *borrows* a full chunk by getting a line of its own in the index, with the location of the lender's.
// The volumes do not record that. A sealed blob had its whole tree when it was sealed, so if the index loses
// such lines, each is found again by its hash among the other blobs' chunks. Nothing is erased until then.
#pragma once

#include <set>

#include "servers/storage/chunk_store.h"

namespace wick::files {

class SharedChunks {
 public:
  using NodeReader = std::function<Result<Bytes>(const BlobId&, const Hash&)>;

  SharedChunks(Loop& loop, ChunkStore& chunk_store) : loop_(loop), chunk_store_(chunk_store) {}

  // Says of each hash whether the borrower has that chunk now.
  Result<std::vector<bool>> borrow(const BlobId& borrower, const BlobId& lender,
                                   std::span<const Hash> hashes);
  // That chunk of the blob is lent no more. Otherwise a file that keeps being edited would pass its damage on
  // to each new version before the last one had been mended.
  void note_damage(const BlobId& blob, const Hash& hash);
  // Nothing is borrowed from these volumes while the result lives, so that compaction can list all that
  // points into them. Blocks until the borrowing in progress has ended.
  std::shared_ptr<void> withhold(std::set<VolumeId> volumes);

  // Whether the lines that were lost before the index was last opened have been found again.
  bool recovered() const { return recovered_at_ == chunk_store_.openings(); }
  Result<void> recover(const NodeReader& read_node);

 private:
  using Lacking = std::map<Hash, std::vector<BlobId>>;
  static constexpr size_t kMostBorrowing = 1024;
  static constexpr size_t kMostDamaged = 1 << 16;

  Result<void> list_lacking(ChunkIndex& index, const BlobId& blob, const NodeReader& read_node,
                            Lacking& lacking);
  Result<void> find_by_hash(ChunkIndex& index, Lacking lacking);

  Loop& loop_;
  ChunkStore& chunk_store_;
  Semaphore borrowing_{loop_, kMostBorrowing};
  std::set<VolumeId> withheld_;
  std::set<std::pair<VolumeId, uint64_t>> damaged_;  // By volume and offset.
  uint64_t recovered_at_ = 0;
};

}  // namespace wick::files
