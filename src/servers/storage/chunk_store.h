// A server's volumes and their index, kept in step: opened, brought up to date after a crash, and rebuilt
// if the index is damaged, all without holding up the rest of the server. It also keeps room on the disk for
// the groups' logs and for compaction, so that removals still work when files no longer fit.
#pragma once

#include <memory>

#include "servers/storage/chunk_index.h"

namespace wick::files {

class ChunkStore {
 public:
  // Access to the index and the volumes. A rebuild waits until none is left.
  class Access {
   public:
    Access(Access&& other) noexcept : chunk_store_(std::exchange(other.chunk_store_, nullptr)) {}
    ~Access();

    ChunkIndex& index() const { return *chunk_store_->index_; }
    Volumes& volumes() const { return chunk_store_->volumes_; }

   private:
    friend class ChunkStore;
    explicit Access(ChunkStore& chunk_store) : chunk_store_(&chunk_store) { ++chunk_store.users_; }

    ChunkStore* chunk_store_;
  };

  ChunkStore(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId self);

  // `unavailable` if the store is not open soon.
  Result<Access> access();
  // Rises each time the index is opened or rebuilt.
  uint64_t openings() const { return openings_; }
  // Blocks until it is above `seen`, or until the deadline.
  void await_opening(uint64_t seen, Instant deadline) {
    changed_.wait_for([&] { return openings_ > seen; }, deadline);
  }
  // Call it after adding lines that would be costly to find again after a crash.
  void flush_index_soon();
  bool is_open() const { return open_; }
  bool stalled() const;
  // Whether the index may lack wanted chunks that lie in a gap. Until it is known not to, nothing may be
  // erased for being unlisted or unsealed.
  bool in_doubt() const { return !volumes_.gaps().empty() && whole_at_ != openings_; }
  // Says that, as of the latest opening, nothing that this server should hold is missing.
  void note_whole() { whole_at_ = openings_; }
  uint64_t stored() const { return volumes_.stored(); }

  // With the reserve left out of `free`.
  Result<DiskSpace> space();
  // `no_space` if the bytes would eat into the reserve. They count as used until the result is destroyed.
  Result<std::shared_ptr<void>> take_room(uint64_t bytes);
  bool nearly_full() const { return free_ < measured_.total / 20; }

 private:
  void keep_open();
  Result<void> open();
  Result<void> open_index();
  void tend();
  Result<void> replay(VolumeId volume, uint64_t from);

  Loop& loop_;
  Disk& disk_;
  std::unique_ptr<ChunkIndex> index_;
  bool open_ = false;
  uint64_t openings_ = 0;
  uint64_t whole_at_ = 0;
  size_t users_ = 0;
  uint64_t unflushed_bytes_ = 0;

  DiskSpace measured_;
  Instant measured_at_ = Instant::min();
  uint64_t free_ = 0;  // As measured, less what has been written since.
  uint64_t promised_ = 0;

  Signal changed_;
  Volumes volumes_;
  Threads threads_;
};

}  // namespace wick::files
