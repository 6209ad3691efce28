#include "servers/file/holdings.h"

#include "client/files/staging.h"

namespace wick::files {
namespace {

// A writer that has been silent for this long has gone.
constexpr Duration kUploadIdleTime = 5min;
// A draft whose save failed reads from its sealed upload, and says so every `kKeepPeriod`.
constexpr Duration kSealedIdleTime = 2 * kKeepPeriod + 5s;
constexpr size_t kMaxUploads = 1 << 20;
constexpr size_t kQuickLaneBytes = 64 << 10;
constexpr size_t kTidyPage = 256;

std::unexpected<Error> lacking() {
  return fail(Code::corrupt, "no server that can be reached has a good copy of the file");
}

std::vector<Record> records_of(const BlobId& blob, std::span<const Chunk> chunks) {
  std::vector<Record> records;
  for (const Chunk& chunk : chunks) records.push_back({blob, chunk});
  return records;
}

}  // namespace

Holdings::Holdings(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId self)
    : loop_(loop),
      self_(self),
      signer_(keys),
      started_(loop.now()),
      clock_offset_(std::max<int64_t>(loop.wall_time(), Duration(1h).count())),
      newest_stamp_(clock_offset_),
      unlocked_(loop),
      shelf_(loop, disk, keys) {}

uint64_t Holdings::stamp_now() const { return clock_offset_ + (loop_.now() - started_).count(); }

void Holdings::advance_clock_to(uint64_t stamp) {
  const uint64_t now = stamp_now();
  if (stamp <= now) return;
  clock_offset_ += stamp - now;
  clock_set_at_ = loop_.now();
}

void Holdings::note_stamp(uint64_t stamp) {
  newest_stamp_ = std::max(newest_stamp_, stamp);
  advance_clock_to(stamp);
}

Holdings::Locked Holdings::lock(const BlobId& blob) {
  unlocked_.wait_for([&] { return !locked_.contains(blob); });
  locked_.insert(blob);
  return {this, [this, blob](void*) {
            locked_.erase(blob);
            unlocked_.notify_all();
          }};
}

// A writer may have spoken just before this server started.
Duration Holdings::idle_time(const BlobId& blob) const {
  const auto found = kept_at_.find(blob);
  return loop_.now() - (found == kept_at_.end() ? started_ : found->second);
}

Result<void> Holdings::keep(const BlobId& blob) {
  if (kept_at_.size() >= kMaxUploads && !kept_at_.contains(blob)) {
    return fail(Code::unavailable, "a server has too many unfinished uploads");
  }
  kept_at_[blob] = loop_.now();
  return {};
}

Result<void> Holdings::release(const BlobId& blob) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  const Locked locked = lock(blob);
  kept_at_.erase(blob);
  if (WICK_TRY(access.index().seal_of(blob))) return {};
  return erase_chunks(access.index(), blob, {}, std::nullopt);
}

Result<void> Holdings::append(const Shelf::Access& access, std::vector<Record> records, Lane lane,
                              Need need) {
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += kRecordHeaderSize + record.chunk.bytes.size();
  const std::shared_ptr<void> room = need == Need::upkeep ? nullptr : WICK_TRY(shelf_.take_room(bytes));
  return access.volumes().append(std::move(records), bytes <= kQuickLaneBytes ? lane : Lane::bulk);
}

Result<void> Holdings::put(const BlobId& blob, std::span<const Chunk> chunks, Need need) {
  WICK_TRY(keep(blob));
  return append(WICK_TRY(shelf_.access()), records_of(blob, chunks), Lane::bulk, need);
}

// Returns the hashes below the root.
Result<Holdings::HashSet> Holdings::check_tree(ChunkIndex& index, const BlobSummary& blob, const Bytes& root,
                                               std::span<const Chunk> arriving) {
  const TreeShape shape(blob.size);
  const auto misshapen = [] { return fail(Code::invalid, "the upload's chunks do not fit its size"); };
  if (root.size() != shape.size_at(shape.root())) return misshapen();
  HashSet hashes;
  WICK_TRY(
      visit_below(loop_, shape.root(), root, 1, [&](Position position, const Hash& hash) -> Result<Bytes> {
        hashes.insert(hash);
        const auto new_one = std::ranges::find(arriving, hash, &Chunk::hash);
        if (new_one != arriving.end()) {
          if (new_one->bytes.size() != shape.size_at(position)) return misshapen();
          return new_one->bytes;
        }
        const std::optional<Location> location = WICK_TRY(index.location_of(blob.id, hash));
        if (!location) return lacking();
        if (location->size != shape.size_at(position)) return misshapen();
        return position.level == 0 ? Bytes() : read_verified(blob.id, hash);
      }));
  return hashes;
}

Result<proto::Receipt> Holdings::seal(const BlobId& blob, uint64_t size, std::span<const Chunk> chunks,
                                      Need need) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  const Locked locked = lock(blob);
  const BlobSummary summary{blob, size, chunks.back().hash};
  const std::optional<Seal> earlier = WICK_TRY(access.index().seal_of(blob));
  if (earlier && (earlier->blob.size != size || earlier->blob.root != summary.root)) {
    return fail(Code::exists, "the upload has been sealed with other contents");
  }
  WICK_TRY(check_tree(access.index(), summary, chunks.back().bytes, chunks.first(chunks.size() - 1)));

  std::vector<Record> records = records_of(blob, chunks);
  const uint64_t stamp = std::max(stamp_now(), earlier ? earlier->stamp : 0);
  records.back().file_size = size;
  records.back().stamp = stamp;
  note_stamp(stamp);
  WICK_TRY(append(access, std::move(records), Lane::quick, need));
  if (earlier) erased_bytes_ += earlier->root.size;
  return signer_.receipt(summary, self_, run_, stamp);
}

Result<Bytes> Holdings::read(const BlobId& blob, const Hash& hash) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  std::optional<Location> tried;
  while (true) {
    const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob));
    const std::optional<Location> location =
        seal && seal->blob.root == hash ? seal->root : WICK_TRY(access.index().location_of(blob, hash));
    if (!location || location == tried) return lacking();
    if (Result<Bytes> bytes = access.volumes().read(*location)) return bytes;
    // Compaction may have just moved it.
    tried = location;
  }
}

Result<Bytes> Holdings::read_verified(const BlobId& blob, const Hash& hash) {
  Bytes bytes = WICK_TRY(read(blob, hash));
  if (hash_of(loop_, bytes) != hash) return lacking();
  return bytes;
}

Result<void> Holdings::erase_chunks(ChunkIndex& index, const BlobId& blob, const HashSet& except,
                                    const std::optional<Seal>& seal) {
  std::vector<Indexed> unwanted;
  if (seal) unwanted.push_back({blob, seal->blob.root, seal->root, true});
  const bool is_one_chunk = seal && seal->blob.size <= kChunkSize;
  if (!is_one_chunk) {
    // First, so that a chunk which arrives meanwhile marks the blob again.
    if (!except.empty()) WICK_TRY(index.set_checked(blob));
    WICK_TRY(index.visit_chunks(loop_, blob, [&](const Indexed& entry) {
      if (!except.contains(entry.hash)) unwanted.push_back(entry);
    }));
  }
  for (const Indexed& entry : unwanted) erased_bytes_ += kRecordHeaderSize + entry.location.size;
  return index.erase(unwanted);
}

Result<void> Holdings::erase(const Seal& seal) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  const Locked locked = lock(seal.blob.id);
  const std::optional<Seal> now = WICK_TRY(access.index().seal_of(seal.blob.id));
  if (!now || now->stamp != seal.stamp || idle_time(seal.blob.id) < kSealedIdleTime) return {};
  ++loop_.counter("file_blobs_erased_total");
  return erase_chunks(access.index(), seal.blob.id, {}, now);
}

Result<void> Holdings::tidy_one(const BlobId& blob) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  const Locked locked = lock(blob);
  HashSet needed;
  if (const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob))) {
    needed =
        WICK_TRY(check_tree(access.index(), seal->blob, WICK_TRY(read_verified(blob, seal->blob.root)), {}));
  } else if (idle_time(blob) < kUploadIdleTime || shelf_.in_doubt()) {
    return {};
  }
  WICK_TRY(erase_chunks(access.index(), blob, needed, std::nullopt));
  return needed.empty() ? access.index().set_checked(blob) : Result<void>();
}

Result<std::vector<BlobId>> Holdings::tidy() {
  std::vector<BlobId> incomplete;
  std::string after;
  while (true) {
    const std::vector<BlobId> page = WICK_TRY(WICK_TRY(shelf_.access()).index().unchecked(after, kTidyPage));
    for (const BlobId& blob : page) {
      const Result<void> tidied = tidy_one(blob);
      if (!tidied && tidied.error().code != Code::corrupt) return fail(tidied.error());
      if (!tidied) incomplete.push_back(blob);
      loop_.yield();
    }
    if (page.size() < kTidyPage) break;
    after = view_of(page.back());
  }
  std::erase_if(kept_at_, [&](const auto& kept) { return loop_.now() - kept.second > kUploadIdleTime; });
  return incomplete;
}

Result<void> Holdings::relocate(const Indexed& entry) {
  const Shelf::Access access = WICK_TRY(shelf_.access());
  Record record{entry.blob, {entry.hash, WICK_TRY(access.volumes().read(entry.location))}};
  // Damage is not carried over: the old volume stays until the chunk has been mended or erased.
  if (hash_of(loop_, record.chunk.bytes) != entry.hash) return lacking();
  const Locked locked = lock(entry.blob);
  if (entry.is_root) {
    const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(entry.blob));
    if (!seal || seal->root != entry.location) return {};
    record.file_size = seal->blob.size;
    record.stamp = seal->stamp;
  } else if (WICK_TRY(access.index().location_of(entry.blob, entry.hash)) != entry.location) {
    return {};
  }
  return append(access, {std::move(record)}, Lane::bulk, Need::upkeep);
}

}  // namespace wick::files
