// One disk's volumes and their index, kept in step: opened, brought up to date after a crash, and rebuilt
// if the index is damaged, all without holding up the rest of the server. It also keeps room on the disk for
// the groups' logs and for compaction, so that removals still work when files no longer fit.
#pragma once

#include <memory>

#include "servers/storage/chunk_index.h"
#include "servers/storage/leaf_files.h"

namespace wick::files {

// Who the room on the disk is for. Third copies leave a fifth of it free, and only mending and compaction may
// use the reserve.
enum class Need : uint8_t { third_copy, ordinary, upkeep };

// This is more than its tree and its records' headers add.
inline uint64_t room_for_blob(uint64_t size) { return size + size / 1024 + kSectorSize; }

inline bool is_nearly_full(const DiskSpace& space) { return space.free < space.total / 20; }

inline std::unexpected<Error> still_reading() {
  return fail(Code::unavailable, "a server is still reading its volumes");
}

class ChunkStore {
 public:
  // Access to the index and the volumes. A rebuild waits until none is left.
  class Access {
   public:
    Access(Access&& other) noexcept : chunk_store_(std::exchange(other.chunk_store_, nullptr)) {}
    ~Access();

    ChunkIndex& index() const { return *chunk_store_->index_; }
    Volumes& volumes() const { return chunk_store_->volumes_; }
    LeafFiles& leaves() const { return chunk_store_->leaves_; }

   private:
    friend class ChunkStore;
    explicit Access(ChunkStore& chunk_store) : chunk_store_(&chunk_store) { ++chunk_store.users_; }

    ChunkStore* chunk_store_;
  };

  ChunkStore(Loop& loop, Disk& disk, Disk& index_disk, std::string index_name, const ClusterKeys& keys,
             ServerId self);

  // For good. Blocks until no access is left, and the index has been closed.
  void close();
  bool is_closed() const { return closed_; }
  // Sleeps, but not past its closing. Returns whether it is still in use.
  bool rest(Duration time) {
    return !changed_.wait_for([&] { return closed_; }, loop_.now() + time);
  }

  // `unavailable` if the store is not open soon.
  Result<Access> access();
  // Rises each time the index is opened or rebuilt.
  uint64_t openings() const { return openings_; }
  // Whether the latest opening made the index from nothing.
  bool was_rebuilt() const { return was_rebuilt_; }
  // Rises each time that volumes are found to have been removed or replaced.
  uint64_t upsets() const { return upsets_; }
  // Blocks until it is above `seen`, or until the deadline.
  void await_opening(uint64_t seen, Instant deadline) {
    changed_.wait_for([&] { return openings_ > seen || closed_; }, deadline);
  }
  // Call it after adding lines that would be costly to find again after a crash.
  void flush_index_soon();
  bool is_open() const { return open_; }
  // Whether the last try at opening it could find the volumes.
  const Result<void>& loaded() const { return loaded_; }
  bool stalled() const;
  bool has_queue() const { return volumes_.has_queue(); }
  // Whether the index may lack wanted chunks that lie in a gap. Until it is known not to, nothing may be
  // erased for being unlisted or unsealed.
  bool in_doubt() const { return !volumes_.gaps().empty() && whole_at_ != openings_; }
  // Says that, as of the latest opening, nothing that this server should hold is missing.
  void note_whole() { whole_at_ = openings_; }
  uint64_t stored() const { return volumes_.stored(); }

  // With the reserve left out of `free`.
  Result<DiskSpace> space();
  // `no_space` unless the bytes fit. They count as used until the result is destroyed.
  Result<std::shared_ptr<void>> take_room(uint64_t bytes, Need need);
  // These go by the last measurement.
  DiskSpace measured() const { return measured_; }
  DiskSpace last_space() const { return {measured_.total, free_, measured_.device}; }
  uint64_t room(Need need) const;
  // The room that it would have if it were empty.
  uint64_t capacity() const;
  bool nearly_full() const { return is_nearly_full(last_space()); }
  uint64_t free_for_thirds() const;
  // How much would have to go for the disk to be no fuller than third copies may make it.
  uint64_t excess() const { return kept_from_thirds() - std::min(free_, kept_from_thirds()); }
  // The size of the copies that this server should hold and has failed to fetch. Third copies leave room for
  // them, and until this has been said, they get none: the disk may be a blank one.
  void set_owed(uint64_t bytes) { owed_ = bytes; }
  bool owes_copies() const { return owed_ > 0; }
  // While it is true, a save that does not fit is told to try again.
  void set_making_room(bool making) { making_room_ = making; }
  bool is_making_room() const { return making_room_; }

 private:
  uint64_t kept_from_thirds() const;
  void keep_open();
  Result<void> open();
  Result<void> open_index();
  void tend();
  Result<void> replay(VolumeId volume, uint64_t from);
  Result<bool> replay_summary(VolumeId volume);
  Result<void> add_replayed(VolumeId volume, uint64_t end, std::span<const Record> found);

  Loop& loop_;
  Disk& disk_;
  Disk& index_disk_;
  std::string index_name_;
  std::unique_ptr<ChunkIndex> index_;
  bool open_ = false;
  bool closed_ = false;
  Result<void> loaded_;
  uint64_t openings_ = 0;
  bool was_rebuilt_ = false;
  uint64_t upsets_ = 0;
  uint64_t whole_at_ = 0;
  size_t users_ = 0;
  uint64_t unflushed_bytes_ = 0;

  DiskSpace measured_;
  Instant measured_at_ = Instant::min();
  uint64_t free_ = 0;  // As measured, less what has been written since.
  uint64_t promised_ = 0;
  uint64_t owed_ = UINT64_MAX;
  bool making_room_ = false;

  Signal changed_;
  Volumes volumes_;
  LeafFiles leaves_;
  Threads threads_;
};

}  // namespace wick::files
