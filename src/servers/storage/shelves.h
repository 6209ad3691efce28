// The disks that a server is using now. A *shelf* is what it keeps on one of them: volumes, with an index and
// a reserve of their own. No shelf refers to another, so one that goes takes only its own copies with it.
#pragma once

#include "client/files/extent.h"
#include "servers/storage/shared_chunks.h"
#include "servers/storage/watched_disk.h"

namespace wick::files {

inline std::unexpected<Error> lacking() {
  return fail(Code::corrupt, "no server that can be reached has a good copy of the file");
}

struct Shelf {
  // With no `disk`, the volumes are in the server's own folder, beside the index.
  Shelf(Loop& loop, std::shared_ptr<WatchedDisk> disk, Disk& own_folder, std::string index_name,
        const ClusterKeys& keys, ServerId self);

  bool is_suspect() const { return disk && disk->is_suspect(); }
  // Whether it is a good place for so many more bytes.
  bool takes(uint64_t bytes, Need need) const;

  // Both are `corrupt` if the index has no such chunk. Only the second checks the bytes.
  Result<Bytes> read(const BlobId& blob, const Hash& hash, DiskPriority priority,
                     Extent part = Extent::of_chunk(0));
  Result<Bytes> read_verified(const BlobId& blob, const Hash& hash, DiskPriority priority);
  Result<void> append(std::vector<Record> records, Lane lane, Need need);

  Loop& loop;
  std::shared_ptr<WatchedDisk> disk;
  ChunkStore store;
  SharedChunks shared_chunks;
  bool retiring = false;
  uint64_t erased_bytes = 0;  // Since the compactor last looked.
  Semaphore compaction{loop, 1};

  // How far the repairer has got in looking for damage.
  std::optional<uint64_t> tidied_opening;
  Instant hurry_until = kNever;
  Instant scrubbed_until{};
  Instant uncached_at = loop.now();
  uint64_t served_request = 0;
};

using ShelfPointer = std::shared_ptr<Shelf>;

class Shelves {
 public:
  explicit Shelves(Loop& loop) : loop_(loop) {}

  void add(ShelfPointer shelf);
  void remove(const ShelfPointer& shelf);
  // While the result lives, a disk is being looked at that may have any blob.
  std::shared_ptr<void> expect_more();
  // Whether some disk is out of use, and may yet come back with its copies.
  bool has_absentees() const { return has_absentees_; }
  void set_absentees(bool any) { has_absentees_ = any; }

  std::vector<ShelfPointer> all() const { return all_; }
  size_t size() const { return all_.size(); }
  // Those that are open. If there is none it waits a little, and is then `unavailable`.
  Result<std::vector<ShelfPointer>> open();
  // Whether all are open, so that what none of them has is not here.
  bool is_settled() const;
  // `unavailable` if that is not so soon.
  Result<void> settle();
  // Rises each time that a shelf is opened, is rebuilt or goes.
  uint64_t changes() const;
  // Runs `body` in a thread for each shelf, present or future. It should return once the shelf is closed.
  [[noreturn]] void attend_each(const std::function<void(Shelf&)>& body);

  // One that takes the bytes, by its room and its load. Null if there is none.
  ShelfPointer choose(uint64_t bytes, Need need);
  // The same, or else the one that is likeliest to after all.
  Result<ShelfPointer> choose_any(uint64_t bytes, Need need);

  // The rest are as in `ChunkStore`, for all together. A retiring disk has no room.
  Result<DiskSpace> space();
  uint64_t stored() const;
  uint64_t free_for_thirds() const;
  uint64_t excess() const;
  bool owes_copies() const;
  bool stalled() const;
  bool has_queue() const;

 private:
  uint64_t sum(uint64_t (ChunkStore::*figure)() const) const;

  Loop& loop_;
  std::vector<ShelfPointer> all_;
  size_t expected_ = 0;
  bool has_absentees_ = false;
  uint64_t past_changes_ = 0;  // Those of the shelves that have gone.
  Signal changed_{loop_};
};

}  // namespace wick::files
