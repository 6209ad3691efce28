// What a server keeps on one disk: volumes, with an index and a reserve of their own. No shelf refers to
// another, so one that goes takes only its own copies with it.
#pragma once

#include <atomic>
#include <deque>

#include "client/files/extent.h"
#include "servers/storage/runs.h"
#include "servers/storage/shared_chunks.h"
#include "servers/storage/watched_disk.h"

namespace wick::files {

inline std::unexpected<Error> lacking() {
  return fail(Code::corrupt, "no server that can be reached has a good copy of the file");
}

// Where the hashes of a chunk's leaves are to come from.
enum class LeafSource : uint8_t { stored, stored_if_any, chunk };

struct Shelf {
  // With no `disk`, the volumes are in the server's own folder, beside the index.
  Shelf(Loop& loop, std::shared_ptr<WatchedDisk> disk, Disk& own_folder, std::string index_name,
        const ClusterKeys& keys, ServerId self);

  bool is_suspect() const { return disk && disk->is_suspect(); }
  // Whether it has lately been full although it shows room, as a thin volume is once its pool has filled.
  bool refuses_writes() const { return loop.now() < refuses_until; }
  // Call it when a write has given `no_space`.
  void note_refusal(uint64_t bytes);
  bool offers_room() const { return !retiring && !refuses_writes(); }
  // Whether it is a good place for so many more bytes.
  bool takes(uint64_t bytes, Need need) const;

  Result<std::optional<Location>> locate(const BlobId& blob, const Hash& hash);
  // Both are `corrupt` if the index has no such chunk. Only the second checks the bytes. A scrub, here and in
  // `read_run`, also checks their header.
  Result<Bytes> read(const BlobId& blob, const Hash& hash, DiskPriority priority,
                     Extent part = Extent::of_chunk(0));
  Result<Bytes> read_verified(const BlobId& blob, const Hash& hash, DiskPriority priority);
  // If they are computed, the chunk is verified, and they are stored. Empty if the source has none.
  Result<Bytes> leaf_hashes(const BlobId& blob, const Hash& hash, LeafSource source);
  // `corrupt` unless the device itself has the chunk, or had it a moment ago. Another copy may be given up
  // on the strength of this, but never of a read, which Linux's cache may have answered.
  Result<void> confirm(const BlobId& blob, const Hash& hash);
  // Those of the chunks that can be read, unverified, with as few seeks as may be. No hashes stand for the
  // whole of a small blob. `corrupt` if there is none.
  Result<std::vector<Chunk>> read_run(const BlobId& blob, std::span<const Hash> hashes,
                                      DiskPriority priority);
  Result<void> append(std::vector<Record> records, Lane lane, Need need);

  Loop& loop;
  uint64_t number = 0;  // No other shelf of this run has it.
  std::shared_ptr<WatchedDisk> disk;
  ChunkStore store;
  SharedChunks shared_chunks;
  bool retiring = false;
  bool has_shown_points = !disk;  // Until then no file on it is erased. See disk_witness.h.
  uint64_t erased_bytes = 0;      // Since the compactor last looked.
  Semaphore compaction{loop, 1};
  Instant refuses_until = Instant::min();
  // The room that a waiting save, which fits on no disk, would need on this one.
  uint64_t wanted_room = 0;
  BlobId wanted_by{};
  Instant wanted_until = Instant::min();

  // How far the repairer has got in looking for damage.
  std::optional<uint64_t> tidied_opening;
  uint64_t hurried_opening = 0;
  Instant hurry_until = kNever;
  Semaphore scrub_memory{loop, 8 * kChunksInARun};
  Instant scrubbed_until{};
  Instant device_scrubbed_at{};
  std::atomic<uint64_t> client_reads = 0;  // Since the scrub last looked. Any loop may add to it.
  uint64_t scrubbed_opening = 0;
  uint64_t served_request = 0;
  // During a hurried scrub: the blobs that have been sealed since it began, and may have borrowed chunks.
  std::optional<std::deque<BlobSummary>> latecomers;

  // The versions of a file share most of their chunks, which are confirmed once for all of them.
  ChunkSet confirmed;
  Instant confirmed_since{};
};

using ShelfPointer = std::shared_ptr<Shelf>;

}  // namespace wick::files
