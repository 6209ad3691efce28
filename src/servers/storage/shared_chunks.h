// Chunks that several blobs share, so that a small edit of a large file stores about the edit.
//
// A blob *borrows* a full chunk by getting a line of its own in the index, with the location of the lender's.
// The volumes do not record that. A sealed blob had its whole tree when it was sealed, so if the index loses
// such lines, each is found again by its hash among the other blobs' chunks. Nothing is erased until then.
#pragma once

#include <set>

#include "servers/storage/chunk_set.h"
#include "servers/storage/chunk_store.h"

namespace wick::files {

using Blobs = std::map<BlobId, BlobSummary>;

class SharedChunks {
 public:
  using NodeReader = std::function<Result<Bytes>(const BlobId&, const Hash&)>;

  SharedChunks(Loop& loop, ChunkStore& chunk_store) : loop_(loop), chunk_store_(chunk_store) {}

  // Says of each hash whether the borrower has that chunk now.
  Result<std::vector<bool>> borrow(const BlobId& borrower, const BlobId& lender,
                                   std::span<const Hash> hashes);
  // Blocks until the lines with which borrowing has replaced others would outlast a crash. Unlike a lost
  // line, one that has gone back to a damaged chunk would not be noticed.
  Result<void> flush_replacements();
  // A damaged chunk is lent no more, and no blob is sealed with it. Otherwise a file that keeps being edited
  // would pass its damage on to each new version before the last one had been mended.
  void note_damage(const Location& location);
  void note_sound(const Location& location) { damaged_.erase(location); }
  bool is_damaged(const Location& location) const { return damaged_.contains(location); }
  // Whether damage has been noted since the last `trace_damage` began.
  bool has_untraced_damage() const { return traced_ < noted_; }
  void await_damage(Instant deadline);
  // Visits every blob that has a damaged chunk. `visit` must not block.
  Result<void> trace_damage(const std::function<void(const BlobId&)>& visit);
  // Nothing is borrowed from these volumes while the result lives, so that compaction can list all that
  // points into them. Blocks until the borrowing in progress has ended.
  std::shared_ptr<void> withhold(std::set<VolumeId> volumes);

  // Whether the lines that were lost before the index was last opened have been found again.
  bool recovered() const { return recovered_at_ == chunk_store_.openings(); }
  // `unearth` gets the sealed blobs that still lack a line after that.
  Result<void> recover(const NodeReader& read_node, const std::function<Result<void>(const Blobs&)>& unearth);

 private:
  using Lacking = std::map<Hash, std::vector<BlobId>>;
  static constexpr size_t kMostBorrowing = 1024;

  Result<void> list_lacking(ChunkIndex& index, const BlobId& blob, const NodeReader& read_node,
                            Lacking& lacking);
  Result<void> find_by_hash(ChunkIndex& index, Lacking lacking, std::set<BlobId>& incomplete);

  Loop& loop_;
  ChunkStore& chunk_store_;
  Semaphore borrowing_{loop_, kMostBorrowing};
  std::set<VolumeId> withheld_;
  ChunkSet damaged_;
  uint64_t noted_ = 0;
  uint64_t traced_ = 0;
  Signal damage_noted_{loop_};
  uint64_t replacements_ = 0;
  uint64_t flushed_replacements_ = 0;
  Semaphore flushing_{loop_, 1};
  uint64_t recovered_at_ = 0;
};

}  // namespace wick::files
