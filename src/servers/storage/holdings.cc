#include "servers/storage/holdings.h"

#include "client/files/staging.h"
#include "protocol/safety_times.h"

namespace wick::files {
namespace {

// A writer that has been silent for this long has gone.
constexpr Duration kUploadIdleTime = 5min;
// A writer may only be asleep, though. It cannot send an upload again that is larger than the smallest cache.
constexpr Duration kLargeUploadIdleTime = 72h;
constexpr size_t kChunksInALargeUpload = 64;
// A leader commits a third copy at once. It cannot give way to saves until its receipt has expired.
constexpr Duration kThirdReceiptLife = 5s;
constexpr size_t kMaxUploads = 1 << 20;
constexpr size_t kQuickLaneBytes = 64 << 10;
constexpr Duration kAwaitCheckPeriod = 5ms;
constexpr size_t kTidyPage = 256;
constexpr size_t kRowsPerTurn = 1024;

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
      first_stamp_(std::max<int64_t>(loop.wall_time(), Duration(1h).count())),
      clock_offset_(first_stamp_),
      newest_stamp_(clock_offset_),
      unlocked_(loop),
      chunk_store_(loop, disk, keys, self) {}

uint64_t Holdings::stamp_now() const { return clock_offset_ + (loop_.now() - started_).count(); }

bool Holdings::is_by_wall_clock(uint64_t stamp) const {
  return stamp >= first_stamp_ && stamp <= first_stamp_ + (loop_.now() - started_).count();
}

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
  const auto found = writers_.find(blob);
  return loop_.now() - (found == writers_.end() ? started_ : found->second.heard);
}

Result<void> Holdings::keep(const BlobId& blob) {
  if (writers_.size() >= kMaxUploads && !writers_.contains(blob)) {
    return fail(Code::unavailable, "a server has too many unfinished uploads");
  }
  Writer& writer = writers_[blob];
  writer.heard = loop_.now();
  writer.sealed = false;
  return {};
}

Result<void> Holdings::keep(const BlobId& blob, Holders holders) {
  WICK_TRY(keep(blob));
  writers_[blob].holders = std::move(holders);
  return {};
}

Result<void> Holdings::release(const BlobId& blob) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const Locked locked = lock(blob);
  writers_.erase(blob);
  awaited_until_.erase(blob);
  const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob));
  if (!seal) return erase_chunks(access.index(), blob, {}, std::nullopt);
  return seal->released ? Result<void>() : access.index().set_released(*seal);
}

bool Holdings::writer_has_gone(const Seal& seal) const {
  return (seal.released && !writers_.contains(seal.blob.id)) || idle_time(seal.blob.id) >= kSealedIdleTime;
}

Result<void> Holdings::release_if_idle(const Seal& seal) {
  if (seal.released || !writer_has_gone(seal)) return {};
  loop_.yield();
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const Locked locked = lock(seal.blob.id);
  const std::optional<Seal> now = WICK_TRY(access.index().seal_of(seal.blob.id));
  return now && writer_has_gone(*now) ? access.index().set_released(*now) : Result<void>();
}

// Forgets the writers who have gone, and visits the others, a page at a time.
void Holdings::sweep_writers(const std::function<void(const Writer&)>& visit) {
  size_t seen = 0;
  for (auto at = writers_.begin(); at != writers_.end();) {
    if (++seen % kRowsPerTurn == 0) {
      const BlobId next = at->first;
      loop_.yield();
      at = writers_.lower_bound(next);
    } else if (loop_.now() - at->second.heard > kUploadIdleTime) {
      at = writers_.erase(at);
    } else {
      visit((at++)->second);
    }
  }
}

uint64_t Holdings::open_uploads() {
  uint64_t count = 0;
  sweep_writers([&](const Writer& writer) {
    if (!writer.sealed && loop_.now() - writer.heard < kSealedIdleTime) ++count;
  });
  return count;
}

void Holdings::visit_holders(const std::function<void(const Holders&)>& visit) {
  sweep_writers([&](const Writer& writer) {
    if (loop_.now() - writer.heard < kSealedIdleTime) visit(writer.holders);
  });
}

Result<void> Holdings::append(const ChunkStore::Access& access, std::vector<Record> records, Lane lane,
                              Need need) {
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += kRecordHeaderSize + record.chunk.bytes.size();
  const std::shared_ptr<void> room = WICK_TRY(chunk_store_.take_room(bytes, need));
  return access.volumes().append(std::move(records),
                                 lane == Lane::quick && bytes > kQuickLaneBytes ? Lane::bulk : lane);
}

Result<void> Holdings::put(const BlobId& blob, std::span<const Chunk> chunks, Need need, Lane lane) {
  WICK_TRY(keep(blob));
  WICK_TRY(append(WICK_TRY(chunk_store_.access()), records_of(blob, chunks), lane, need));
  chunks_put_.notify_all();
  return {};
}

Result<bool> Holdings::await_chunks(const BlobId& blob, std::span<const Hash> hashes, Instant deadline) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  for (const Hash& hash : hashes) {
    while (!WICK_TRY(access.index().location_of(blob, hash))) {
      if (loop_.now() >= deadline) return false;
      // The wait is short, because the lookup above may have blocked, and so missed the signal.
      chunks_put_.wait(std::min(deadline, loop_.now() + kAwaitCheckPeriod));
    }
  }
  return true;
}

// Adds the hashes under the root to `below`.
Result<void> Holdings::check_tree(ChunkIndex& index, const BlobSummary& blob, const Bytes& root,
                                  std::span<const Chunk> arriving, Hashes* below) {
  const TreeShape shape(blob.size);
  const auto misshapen = [] { return fail(Code::invalid, "the upload's chunks do not fit its size"); };
  if (root.size() != shape.size_at(shape.root())) return misshapen();
  return visit_below(loop_, shape.root(), root, 1, [&](Position position, const Hash& hash) -> Result<Bytes> {
    if (below != nullptr) below->push_back(hash);
    const auto new_one = std::ranges::find(arriving, hash, &Chunk::hash);
    if (new_one != arriving.end()) {
      if (new_one->bytes.size() != shape.size_at(position)) return misshapen();
      return new_one->bytes;
    }
    const std::optional<Location> location = WICK_TRY(index.location_of(blob.id, hash));
    if (!location) return lacking();
    if (location->size != shape.size_at(position)) return misshapen();
    return position.level == 0 ? Bytes() : read_verified(blob.id, hash);
  });
}

Result<proto::Receipt> Holdings::seal(const BlobId& blob, uint64_t size, std::span<const Chunk> chunks,
                                      Need need, Lane lane) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const Locked locked = lock(blob);
  const BlobSummary summary{blob, size, chunks.back().hash};
  const std::optional<Seal> earlier = WICK_TRY(access.index().seal_of(blob));
  if (earlier && (earlier->blob.size != size || earlier->blob.root != summary.root)) {
    return fail(Code::exists, "the upload has been sealed with other contents");
  }
  WICK_TRY(check_tree(access.index(), summary, chunks.back().bytes, chunks.first(chunks.size() - 1)));

  std::vector<Record> records = records_of(blob, chunks);
  const Duration backdated = need == Need::third_copy ? kReceiptLife - kThirdReceiptLife : Duration();
  const uint64_t stamp = std::max(stamp_now() - backdated.count(), earlier ? earlier->stamp : 0);
  records.back().file_size = size;
  records.back().stamp = stamp;
  // A writer that sends all the data with the seal never reads any back, so the blob is released at once.
  records.back().released = size <= (chunks.size() - 1) * kChunkSize;
  note_stamp(stamp);
  WICK_TRY(append(access, std::move(records), lane, need));
  if (const auto writer = writers_.find(blob); writer != writers_.end()) writer->second.sealed = true;
  if (earlier) erased_bytes_ += earlier->root.size;
  return signer_.receipt(summary, self_, run_, stamp);
}

Result<proto::Receipt> Holdings::seal_again(const BlobId& blob) {
  const std::optional<Seal> earlier = WICK_TRY(WICK_TRY(chunk_store_.access()).index().seal_of(blob));
  if (!earlier) return lacking();
  const Chunk root{earlier->blob.root, WICK_TRY(read_verified(blob, earlier->blob.root))};
  return seal(blob, earlier->blob.size, {&root, 1}, Need::ordinary);
}

Result<std::vector<bool>> Holdings::borrow(const BlobId& blob, const BlobId& lender,
                                           std::span<const Hash> hashes) {
  WICK_TRY(keep(blob));
  return shared_chunks_.borrow(blob, lender, hashes);
}

Result<Bytes> Holdings::read(const BlobId& blob, const Hash& hash, DiskPriority priority, Extent part) {
  const bool recovered = shared_chunks_.recovered();
  Result<Bytes> bytes = read_indexed(blob, hash, priority, part);
  if (bytes || bytes.error().code != Code::corrupt || (recovered && shared_chunks_.recovered())) return bytes;
  return fail(Code::unavailable, "a server is still reading its volumes");
}

Result<Bytes> Holdings::read_indexed(const BlobId& blob, const Hash& hash, DiskPriority priority,
                                     Extent part) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  std::optional<Location> tried;
  while (true) {
    const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob));
    const std::optional<Location> location =
        seal && seal->blob.root == hash ? seal->root : WICK_TRY(access.index().location_of(blob, hash));
    if (!location || location == tried) return lacking();
    const Extent stored = part.within({0, location->size});
    Result<Bytes> bytes = access.volumes().read(
        {location->volume, location->offset + stored.begin, static_cast<uint32_t>(stored.size())}, priority);
    if (bytes || bytes.error().code == Code::unavailable) return bytes;
    // Compaction may have just moved it.
    tried = location;
  }
}

Result<Bytes> Holdings::read_verified(const BlobId& blob, const Hash& hash, DiskPriority priority) {
  Result<Bytes> bytes = read(blob, hash, priority);
  if (bytes && hash_of(loop_, *bytes) != hash) bytes = lacking();
  if (!bytes && bytes.error().code == Code::corrupt) shared_chunks_.note_damage(blob, hash);
  return bytes;
}

// `except` is sorted.
Result<void> Holdings::erase_chunks(ChunkIndex& index, const BlobId& blob, const Hashes& except,
                                    const std::optional<Seal>& seal) {
  if (!shared_chunks_.recovered()) return {};
  std::deque<Indexed> unwanted;
  const bool is_one_chunk = seal && seal->blob.size <= kChunkSize;
  if (!is_one_chunk) {
    // The blob is marked as checked first, so that a chunk which arrives meanwhile marks it as unchecked
    // again.
    if (!except.empty()) WICK_TRY(index.set_checked(blob));
    WICK_TRY(index.visit_chunks(loop_, blob, [&](const Indexed& entry) {
      if (!std::ranges::binary_search(except, entry.hash)) unwanted.push_back(entry);
    }));
  }
  // The seal goes last, so that after a crash the audit finds the blob again.
  if (seal) unwanted.push_back({blob, seal->blob.root, seal->root, true});
  while (!unwanted.empty()) {
    const auto end = unwanted.begin() + static_cast<ptrdiff_t>(std::min(unwanted.size(), kRowsPerTurn));
    const std::vector<Indexed> page(unwanted.begin(), end);
    unwanted.erase(unwanted.begin(), end);
    for (const Indexed& entry : page) erased_bytes_ += kRecordHeaderSize + entry.location.size;
    WICK_TRY(index.erase(page));
    if (!unwanted.empty()) loop_.yield();
  }
  return {};
}

Result<void> Holdings::erase(const Seal& seal) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  const Locked locked = lock(seal.blob.id);
  const std::optional<Seal> now = WICK_TRY(access.index().seal_of(seal.blob.id));
  if (!now || now->stamp != seal.stamp || !writer_has_gone(*now)) return {};
  ++loop_.counter("file_blobs_erased_total");
  return erase_chunks(access.index(), seal.blob.id, {}, now);
}

// For an unsealed blob. A silent writer is waited for only with space that nobody else needs yet.
Result<bool> Holdings::awaits_writer(ChunkIndex& index, const BlobId& blob) {
  if (idle_time(blob) < kUploadIdleTime) {
    awaited_until_.erase(blob);
    return true;
  }
  if (!awaited_until_.contains(blob)) {
    size_t chunks = 0;
    WICK_TRY(index.visit_chunks(loop_, blob, [&](const Indexed& /*entry*/) { ++chunks; }));
    if (chunks >= kChunksInALargeUpload) awaited_until_[blob] = loop_.now() + kLargeUploadIdleTime;
  }
  const DiskSpace space = WICK_TRY(chunk_store_.space());
  const auto awaited = awaited_until_.find(blob);
  if (awaited != awaited_until_.end() && loop_.now() < awaited->second && space.free > space.total / 10)
    return true;
  awaited_until_.erase(blob);
  return idle_time(blob) < kUploadIdleTime;
}

Result<void> Holdings::tidy_one(const BlobId& blob) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  if (!shared_chunks_.recovered()) return fail(Code::unavailable, "the index has been opened again");
  const Locked locked = lock(blob);
  Hashes needed;
  if (const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob))) {
    const Bytes root = WICK_TRY(read_verified(blob, seal->blob.root));
    WICK_TRY(check_tree(access.index(), seal->blob, root, {}, &needed));
    loop_.offload([&] { std::ranges::sort(needed); });
  } else if (WICK_TRY(awaits_writer(access.index(), blob)) || chunk_store_.in_doubt()) {
    return {};
  }
  WICK_TRY(erase_chunks(access.index(), blob, needed, std::nullopt));
  return needed.empty() ? access.index().set_checked(blob) : Result<void>();
}

Result<std::vector<BlobId>> Holdings::tidy() {
  WICK_TRY(shared_chunks_.recover([this](const BlobId& blob, const Hash& hash) -> Result<Bytes> {
    Bytes node = WICK_TRY(read_indexed(blob, hash, DiskPriority::read, Extent::of_chunk(0)));
    if (hash_of(loop_, node) != hash) return lacking();
    return node;
  }));
  std::vector<BlobId> incomplete;
  std::string after;
  while (true) {
    const std::vector<BlobId> page =
        WICK_TRY(WICK_TRY(chunk_store_.access()).index().unchecked(after, kTidyPage));
    for (const BlobId& blob : page) {
      const Result<void> tidied = tidy_one(blob);
      if (!tidied && tidied.error().code != Code::corrupt) return fail(tidied.error());
      if (!tidied) incomplete.push_back(blob);
      loop_.yield();
    }
    if (page.size() < kTidyPage) break;
    after = view_of(page.back());
  }
  sweep_writers([](const Writer&) {});
  return incomplete;
}

Result<void> Holdings::relocate(std::span<const Indexed> sharers) {
  const ChunkStore::Access access = WICK_TRY(chunk_store_.access());
  ChunkIndex& index = access.index();
  const Chunk chunk{sharers.front().hash,
                    WICK_TRY(access.volumes().read(sharers.front().location, DiskPriority::repair))};
  // Damage is not carried over: the old volume stays until the chunk has been mended or erased.
  if (hash_of(loop_, chunk.bytes) != chunk.hash) return lacking();
  std::optional<Location> moved;
  for (const Indexed& entry : sharers) {
    const Locked locked = lock(entry.blob);
    Record record{entry.blob, chunk};
    if (entry.is_root) {
      const std::optional<Seal> seal = WICK_TRY(index.seal_of(entry.blob));
      if (!seal || seal->root != entry.location) continue;
      record.file_size = seal->blob.size;
      record.stamp = seal->stamp;
      record.released = seal->released;
    } else if (WICK_TRY(index.location_of(entry.blob, entry.hash)) != entry.location) {
      continue;
    } else if (moved) {
      WICK_TRY(index.share({{{entry.blob, entry.hash, *moved}}}));
      continue;
    }
    WICK_TRY(append(access, {std::move(record)}, Lane::background, Need::upkeep));
    if (!entry.is_root && sharers.size() > 1) moved = WICK_TRY(index.location_of(entry.blob, entry.hash));
  }
  return {};
}

}  // namespace wick::files
