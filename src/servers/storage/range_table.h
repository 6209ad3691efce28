// All that a shard needs to answer an ask for a part of a chunk by itself: who may read what, and where the
// chunks lie. The first loop fills it in as it answers the asks that a shard could not.
//
// A caller or a file is *warranted* from when the first loop has found it valid until a notice names its
// object, and only while its group's lease runs. That is when `Permits` would answer from its cache.
#pragma once

#include <mutex>

#include "client/files/content.h"
#include "client/files/range_subject.h"
#include "platform/disk.h"
#include "platform/recent_map.h"

namespace wick::files {

class RangeTable final : public kernel::RangeSource {
 public:
  struct SavedFile {
    Capability capability;
    BlobId blob{};
    Tag tag{};
    Hash root{};  // This and the size are the reader's word. They lead only to chunks of the blob.
    uint64_t size = 0;
  };
  struct Place {
    std::weak_ptr<const FilePages> pages;
    uint64_t offset = 0;
    size_t size = 0;
  };
  struct KnownChunk {
    Place place;
    Bytes proof;  // Empty until somebody has wanted it.
  };
  struct Use {
    uint64_t groups = 0;  // A bit for each whose lease has been relied on.
    uint64_t reads = 0;
  };
  static_assert(kMostGroups <= 64);

  explicit RangeTable(Operation operation) : operation_(operation) {}

  std::optional<kernel::RangeBytes> read_at_once(Loop& loop, const kernel::RangeQuery& query) override;
  Operation operation() const override { return operation_; }

  // The rest is for the first loop.

  void add(const RangeKeys& keys, const Capability& pass, const SavedFile& file);
  std::optional<std::pair<Capability, SavedFile>> find(const RangeKeys& keys);
  // `needs_verdict` is false for a pass that its hash alone proves.
  void warrant_caller(const RangeKey& key, bool needs_verdict);
  void warrant_file(const RangeKey& key);
  // For the end of an account or a grant, which any pass or capability may depend on.
  void doubt_all();
  void doubt_object(uint64_t object);
  // It ends the lease too.
  void doubt_group(GroupId group);
  void set_lease_end(GroupId group, Instant end);
  // Since this was last asked.
  Use take_use();

  // The node must have been verified.
  void add_node(const BlobId& blob, const Hash& hash, Bytes node);
  // The hash of the chunk at that position, or else of the highest node above it that is lacking.
  Result<std::pair<Position, Hash>> descend(const SavedFile& file, uint64_t chunk);
  KnownChunk chunk(const BlobId& blob, const Hash& hash);
  void set_chunk(const BlobId& blob, const Hash& hash, KnownChunk chunk);

 private:
  // The blob is in the key, so that a reader learns nothing of other files' chunks.
  using ChunkId = std::pair<BlobId, Hash>;
  struct ChunkIdHasher {
    size_t operator()(const ChunkId& id) const { return FirstWord()(id.first) ^ FirstWord()(id.second); }
  };
  // Readings of `last_doubt_`. A warrant that has 0 never holds.
  using Moment = uint64_t;
  struct Caller {
    Capability pass;
    bool needs_verdict = true;
    Moment warranted = 0;
  };
  struct FileEntry {
    SavedFile file;
    Moment warranted = 0;
  };
  struct OfGroup {
    Instant lease_end = Instant::min();
    Moment doubted = 0;
  };
  static constexpr size_t kObjectCells = 4099;

  bool holds(uint64_t object, Moment warranted, Instant now);
  const SavedFile* permitted(const RangeKeys& keys, Instant now);
  Result<std::pair<Position, Hash>> descend_locked(const SavedFile& file, uint64_t chunk);

  const Operation operation_;
  std::mutex mutex_;  // For all that follows. It is never held for a system call.
  RecentMap<RangeKey, Caller, FirstWord> callers_{1 << 15};
  RecentMap<RangeKey, FileEntry, FirstWord> files_{1 << 17};
  // At most 16 MB, for 128 GiB of files; and 80 MB, for 8 GiB.
  RecentMap<ChunkId, Bytes, ChunkIdHasher> nodes_{512};
  RecentMap<ChunkId, KnownChunk, ChunkIdHasher> chunks_{1 << 15};

  Moment last_doubt_ = 1;
  Moment all_doubted_ = 0;
  std::array<OfGroup, kMostGroups> groups_;
  // Objects that share a cell only cost each other a trip to the first loop.
  std::array<Moment, kObjectCells> objects_doubted_{};
  Use use_;
};

}  // namespace wick::files
