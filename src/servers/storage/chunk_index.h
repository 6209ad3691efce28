// Where each chunk is in the volumes. It lists only what has been synced, and can be rebuilt from them.
//
// The store `holdings-1`, numbers big-endian. A location is volume (8), offset (8) and size (4).
//   b BLOB       a sealed blob: its root's location, root hash, file size (8) and stamp (8); then 1 if
//                it is released
//   c BLOB HASH  the location of any other chunk, which other blobs may share
//   d BLOB       the blob has gained chunks since it was last checked against its tree; 1 if only by a
//   rebuild u BLOB       part or all of a large upload that has been neither released nor seen in a catalogue
//   v VOLUME     the offset (8) up to which the volume has been indexed
#pragma once

#include <memory>
#include <optional>

#include "platform/bad_sectors.h"
#include "servers/storage/signer.h"
#include "servers/storage/volumes.h"

namespace wick::files {

struct Seal {
  BlobSummary blob;
  uint64_t stamp = 0;  // No receipt for the blob has a higher stamp.
  Location root;
  bool released = false;  // No draft reads from the blob.
};

// One line of the index: a root or another chunk.
struct Indexed {
  BlobId blob{};
  Hash hash{};
  Location location;
  bool is_root = false;
};

class ChunkIndex {
 public:
  static constexpr std::string_view kName = "holdings-1";

  ChunkIndex(Loop& loop, Disk& disk, std::unique_ptr<Store> store);

  // Whether the store has failed, and must be made again.
  bool damaged() const { return damaged_; }

  Result<void> add(VolumeId volume, uint64_t end, std::span<const Record> records, bool rebuilding = false);
  Result<std::optional<Seal>> seal_of(const BlobId& blob);
  // Not for roots.
  Result<std::optional<Location>> location_of(const BlobId& blob, const Hash& hash);
  Result<std::map<VolumeId, uint64_t>> indexed_ends();
  // Every blob that has chunks and no seal is.
  Result<bool> is_unchecked(const BlobId& blob);
  // Whether it is unchecked, and has gained no chunk since a rebuild found it.
  Result<bool> is_from_rebuild(const BlobId& blob);
  Result<bool> is_empty();

  // Up to `limit`, from the blob `from` on.
  Result<std::vector<Seal>> seals(std::string_view from, size_t limit);
  Result<std::vector<BlobId>> unchecked(std::string_view after, size_t limit);
  Result<std::vector<Indexed>> first_chunks(const BlobId& blob, size_t limit);
  // These two pause between pages. `visit` must not block.
  Result<void> visit_all(Loop& loop, const std::function<void(const Indexed&)>& visit);
  Result<void> visit_chunks(Loop& loop, const BlobId& blob, const std::function<void(const Indexed&)>& visit);

  // Adds lines, none of them roots, for chunks that other lines have already.
  Result<void> share(std::span<const Indexed> entries);
  // Adds a seal whose root is in the volumes already.
  Result<void> restore(const Seal& seal);
  Result<void> set_released(Seal seal);
  Result<bool> is_large_upload(const BlobId& blob);
  Result<void> set_large_upload(const BlobId& blob, bool is);
  Result<void> set_checked(const BlobId& blob);
  Result<void> erase(std::span<const Indexed> entries);
  Result<void> forget_volume(VolumeId volume);
  Result<void> flush() {
    has_unflushed_release_ = false;
    return watch(store_->flush());
  }
  // The volumes do not say which blobs are released, or are large uploads.
  bool has_unflushed_release() const { return has_unflushed_release_; }

 private:
  template <typename Value>
  Result<Value> watch(Result<Value> result) {
    if (result || result.error().code == Code::no_space) return result;
    if (is_disk_failure(result.error().message))
      return fail(Code::unavailable, "a server's disk is failing: " + result.error().message);
    damaged_ = true;
    return fail(Code::unavailable, "a server is rebuilding its index of files");
  }
  Result<void> visit_range(Loop& loop, std::string from, const std::string& end,
                           const std::function<void(const Indexed&)>& visit);

  std::unique_ptr<Store> store_;
  bool damaged_ = false;
  bool has_unflushed_release_ = false;
  Threads threads_;
};

}  // namespace wick::files
