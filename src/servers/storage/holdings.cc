#include "servers/storage/holdings.h"

#include "client/files/staging.h"
#include "protocol/safety_times.h"
#include "servers/storage/unearthing.h"

namespace wick::files {
namespace {

// A writer that has been silent for this long has gone.
constexpr Duration kUploadIdleTime = 5min;
// A writer may only be asleep, though.
constexpr Duration kLargeUploadIdleTime = 72h;
// A leader commits a third copy at once. It cannot give way to saves until its receipt has expired.
constexpr Duration kThirdReceiptLife = 5s;
// This ends well before a silent writer's holders are no longer counted, so an upload is always in one count.
constexpr Duration kTendedFor = kSealedIdleTime - 10s;
constexpr Duration kLookForAHangEvery = 200ms;
constexpr size_t kMaxUploads = 1 << 20;
constexpr size_t kTidyPage = 256;
constexpr size_t kRowsPerTurn = 1024;

std::unexpected<Error> disk_hangs() { return fail(Code::unavailable, std::string(kDiskHangs)); }

uint64_t room_for(std::span<const Chunk> chunks) {
  uint64_t bytes = 0;
  for (const Chunk& chunk : chunks) bytes += kRecordHeaderSize + chunk.bytes.size();
  return bytes;
}

// Until a shelf has found its borrowed chunks again, it cannot tell that it lacks one.
template <typename Read>
std::invoke_result_t<Read> unless_recovering(const Shelf& shelf, const Read& read) {
  const bool recovered = shelf.shared_chunks.recovered();
  auto bytes = read();
  if (bytes || bytes.error().code != Code::corrupt || (recovered && shelf.shared_chunks.recovered()))
    return bytes;
  return still_reading();
}

std::vector<Record> records_of(const BlobId& blob, std::span<const Chunk> chunks) {
  std::vector<Record> records;
  for (const Chunk& chunk : chunks) records.push_back({blob, chunk});
  return records;
}

}  // namespace

Holdings::Holdings(Loop& loop, Shelves& shelves, const ClusterKeys& keys, ServerId self)
    : loop_(loop),
      shelves_(shelves),
      self_(self),
      signer_(keys),
      started_(loop.now()),
      first_stamp_(std::max<int64_t>(loop.wall_time(), Duration(1h).count())),
      clock_offset_(first_stamp_),
      newest_stamp_(clock_offset_),
      unlocked_(loop) {}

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

// Returns the first shelf's answer that is no error. `corrupt` means that every shelf has said so.
template <typename Look>
std::invoke_result_t<Look, Shelf&> Holdings::search(const BlobId& blob, const Look& look) {
  Trail& trail = trail_of(blob);
  while (true) {
    const std::vector<ShelfPointer> shelves = shelves_.all();
    const Trail before = trail;
    const uint64_t changes = shelves_.changes();
    std::optional<Error> doubt;
    for (size_t step = 0; step < shelves.size(); ++step) {
      const size_t place = (before.shelf + step) % shelves.size();
      if (!shelves[place]->store.is_open()) continue;
      auto found = look(*shelves[place]);
      if (found) {
        trail.shelf = static_cast<uint8_t>(place);
        return found;
      }
      if (found.error().code != Code::corrupt) doubt = std::move(found.error());
    }
    if (doubt) return fail(*doubt);
    WICK_TRY(shelves_.settle());
    if (trail.moves == before.moves && shelves_.changes() == changes) return lacking();
  }
}

Result<Seal> Holdings::seal_of(const BlobId& blob) {
  return search(blob, [&](Shelf& shelf) -> Result<Seal> {
    const std::optional<Seal> seal = WICK_TRY(WICK_TRY(shelf.store.access()).index().seal_of(blob));
    if (!seal) return fail(Code::corrupt);
    return *seal;
  });
}

Result<bool> Holdings::is_sealed(const BlobId& blob) {
  const Result<Seal> seal = seal_of(blob);
  if (!seal && seal.error().code != Code::corrupt) return fail(seal.error());
  return seal.has_value();
}

Result<bool> Holdings::is_sealed_on_open_shelf(const BlobId& blob) {
  return std::ranges::any_of(WICK_TRY(gatherer_.parts_of(blob)),
                             [](const Part& part) { return part.seal.has_value(); });
}

Result<bool> Holdings::has_part_of(const BlobId& blob) { return !WICK_TRY(gatherer_.parts_of(blob)).empty(); }

bool Holdings::is_tended(const BlobId& blob) const {
  const auto found = writers_.find(blob);
  return found != writers_.end() && loop_.now() < found->second.told_at + kTendedFor;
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
  awaited_until_.erase(blob);
  return {};
}

Result<void> Holdings::keep(const BlobId& blob, Holders holders) {
  WICK_TRY(keep(blob));
  writers_[blob].holders = std::move(holders);
  writers_[blob].told_at = loop_.now();
  return {};
}

Result<void> Holdings::note_large(const BlobId& blob) {
  for (const Part& part : WICK_TRY(gatherer_.parts_of(blob)))
    WICK_TRY(part.access.index().set_large_upload(blob, true));
  return {};
}

// A rebuilt index has forgotten what its writer said.
Result<bool> Holdings::is_large(const BlobId& blob) {
  size_t chunks = 0;
  for (const Part& part : WICK_TRY(gatherer_.parts_of(blob))) {
    if (WICK_TRY(part.access.index().is_large_upload(blob))) return true;
    if (!part.seal) chunks += WICK_TRY(part.access.index().first_chunks(blob, kChunksInALargeUpload)).size();
  }
  return chunks >= kChunksInALargeUpload;
}

Result<void> Holdings::release(const BlobId& blob) {
  const Locked locked = lock(blob);
  const bool may_get_root = awaits_root(blob);
  const Parts parts = WICK_TRY(gatherer_.parts_of(blob));
  writers_.erase(blob);
  awaited_until_.erase(blob);
  for (const Part& part : parts) {
    WICK_TRY(part.access.index().set_large_upload(blob, false));
    if (!part.seal) {
      if (!may_get_root) WICK_TRY(erase_chunks(*part.shelf, blob, {}, std::nullopt));
    } else if (!part.seal->released) {
      WICK_TRY(part.access.index().set_released(*part.seal));
    }
  }
  return {};
}

bool Holdings::awaits_root(const BlobId& blob) const {
  const auto found = coming_roots_.lower_bound({blob, 0});
  return found != coming_roots_.end() && found->first == blob;
}

bool Holdings::writer_has_gone(const Seal& seal) const {
  return (seal.released && !writers_.contains(seal.blob.id)) || idle_time(seal.blob.id) >= kSealedIdleTime;
}

Result<void> Holdings::release_if_idle(Shelf& shelf, const Seal& seal, bool listed) {
  if (seal.released) return {};
  if (listed) WICK_TRY(WICK_TRY(shelf.store.access()).index().set_large_upload(seal.blob.id, false));
  if (!writer_has_gone(seal) || (!listed && WICK_TRY(awaits_sleeper(seal.blob.id)))) return {};
  loop_.yield();
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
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

// Chunks join the rest of their blob for as long as that shelf is a good place.
Result<ShelfPointer> Holdings::shelf_for_chunks(const BlobId& blob, uint64_t bytes, Need need) {
  if (shelves_.size() == 1) return shelves_.choose_any(bytes, need);
  const auto last_used = [&] {
    const auto writer = writers_.find(blob);
    ShelfPointer shelf = writer == writers_.end() ? nullptr : writer->second.shelf.lock();
    return shelf && shelf->takes(bytes, need) ? shelf : nullptr;
  };
  if (ShelfPointer shelf = last_used()) return shelf;
  const Parts parts = WICK_TRY(gatherer_.parts_of(blob));
  const auto fits =
      std::ranges::find_if(parts, [&](const Part& part) { return part.shelf->takes(bytes, need); });
  ShelfPointer chosen = fits != parts.end() ? fits->shelf : WICK_TRY(shelves_.choose_any(bytes, need));
  // Another chunk may have come meanwhile.
  if (ShelfPointer shelf = last_used()) return shelf;
  if (const auto writer = writers_.find(blob); writer != writers_.end()) writer->second.shelf = chosen;
  return chosen;
}

// One disk's refusal does not mean that the server is full.
Result<void> Holdings::append(Shelf& shelf, std::vector<Record> records, Lane lane, Need need) {
  Result<void> appended = shelf.append(std::move(records), lane, need);
  if (!appended && shelf.refuses_writes() && shelves_.most_room(need) > 0)
    appended.error().code = Code::unavailable;
  return appended;
}

// The write goes on by itself if its disk hangs, and the writer tries again, which finds another disk. Should
// it ever end, its records are like those of a call that came twice.
Result<void> Holdings::append_unless_hung(const ShelfPointer& shelf, std::vector<Record> records, Lane lane,
                                          Need need) {
  if (!shelf->disk || shelves_.size() == 1 || lane == Lane::background)
    return append(*shelf, std::move(records), lane, need);
  struct Write {
    Signal ended;
    std::optional<Result<void>> result = std::nullopt;

    explicit Write(Loop& loop) : ended(loop) {}
  };
  const auto write = std::make_shared<Write>(loop_);
  const auto root = records.back().is_root() ? coming_roots_.emplace(records.back().blob, shelf->number)
                                             : coming_roots_.end();
  writes_.spawn([=, this, records = std::move(records)]() mutable {
    write->result = append(*shelf, std::move(records), lane, need);
    if (root != coming_roots_.end()) coming_roots_.erase(root);
    write->ended.notify_all();
  });
  while (
      !write->ended.wait_for([&] { return write->result.has_value(); }, loop_.now() + kLookForAHangEvery)) {
    if (shelf->is_suspect() && shelves_.choose(kChunkSize, need)) return disk_hangs();
  }
  return *write->result;
}

Result<void> Holdings::put(const BlobId& blob, std::span<const Chunk> chunks, Need need, Lane lane) {
  WICK_TRY(keep(blob));
  const ShelfPointer shelf = WICK_TRY(shelf_for_chunks(blob, room_for(chunks), need));
  WICK_TRY(append_unless_hung(shelf, records_of(blob, chunks), lane, need));
  ++puts_;
  chunks_put_.notify_all();
  return {};
}

Result<bool> Holdings::await_chunks(const BlobId& blob, std::span<const Hash> hashes, Instant deadline) {
  const std::vector<ShelfPointer> shelves = WICK_TRY(shelves_.open());
  const auto is_here = [&](const Hash& hash) -> Result<bool> {
    for (const ShelfPointer& shelf : shelves) {
      if (WICK_TRY(WICK_TRY(shelf->store.access()).index().location_of(blob, hash))) return true;
    }
    return false;
  };
  for (const Hash& hash : hashes) {
    // The lookup may block, and the chunk may come meanwhile.
    for (uint64_t seen = puts_; !WICK_TRY(is_here(hash)); seen = puts_) {
      if (loop_.now() >= deadline) return false;
      chunks_put_.wait_for([&] { return puts_ != seen; }, deadline);
    }
  }
  return true;
}

// Adds the hashes under the root to `below`.
Result<void> Holdings::check_tree(Shelf& shelf, const BlobSummary& blob, const Bytes& root,
                                  std::span<const Chunk> arriving, Hashes* below) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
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
    const std::optional<Location> location = WICK_TRY(access.index().location_of(blob.id, hash));
    if (!location || shelf.shared_chunks.is_damaged(*location)) return lacking();
    if (location->size != shape.size_at(position)) return misshapen();
    return position.level == 0 ? Bytes() : shelf.read_verified(blob.id, hash, DiskPriority::read);
  });
}

// Takes out the parts that must not be waited for, and says whether there were any.
bool Holdings::leave_hung_parts(const BlobId& blob, Parts& parts, bool may_go_round, Need need) {
  const auto hangs = [&](const Part& part) {
    return coming_roots_.contains({blob, part.shelf->number}) ||
           (may_go_round && !part.seal && part.shelf->is_suspect() && shelves_.choose(kChunkSize, need));
  };
  return std::erase_if(parts, hangs) > 0;
}

Result<proto::Receipt> Holdings::seal(const BlobId& blob, uint64_t size, std::span<const Chunk> chunks,
                                      Need need, Lane lane) {
  const Locked locked = lock(blob);
  // If the shelf goes meanwhile, the receipt must not be one of the next run.
  const uint64_t run = run_;
  const BlobSummary summary{blob, size, chunks.back().hash};
  const bool may_get_root = awaits_root(blob);
  Parts parts = WICK_TRY(gatherer_.parts_of(blob));
  // Only the writer of a small upload can send it all again.
  const bool may_go_round = lane != Lane::background && size <= kChunksInALargeUpload * kChunkSize;
  const bool has_hung_parts = leave_hung_parts(blob, parts, may_go_round, need);
  uint64_t earlier_stamp = 0;
  for (const Part& part : parts) {
    if (!part.seal) continue;
    if (part.seal->blob.size != size || part.seal->blob.root != summary.root)
      return fail(Code::exists, "the upload has been sealed with other contents");
    earlier_stamp = std::max(earlier_stamp, part.seal->stamp);
  }
  const ShelfPointer home = WICK_TRY(gatherer_.gather(blob, parts, room_for(chunks), need));
  const Result<void> whole = check_tree(*home, summary, chunks.back().bytes, chunks.first(chunks.size() - 1));
  if (!whole && has_hung_parts) return disk_hangs();
  if (!whole) return shelves_.is_settled() ? fail(whole.error()) : still_reading();
  if (lane == Lane::background) WICK_TRY(home->shared_chunks.flush_replacements());

  std::vector<Record> records = records_of(blob, chunks);
  const Duration backdated = need == Need::third_copy ? kReceiptLife - kThirdReceiptLife : Duration();
  const uint64_t stamp = std::max(stamp_now() - backdated.count(), earlier_stamp);
  records.back().file_size = size;
  records.back().stamp = stamp;
  // A writer that sends all the data with the seal never reads any back, so the blob is released at once.
  records.back().released = size <= (chunks.size() - 1) * kChunkSize;
  note_stamp(stamp);
  // On a further disk, the root joins its chunks.
  if (home->disk && lane == Lane::quick && size > kChunkSize) lane = Lane::bulk;
  // The audit may erase a blob that is sealed already, so its root must not be written late.
  WICK_TRY(parts.empty() || (may_go_round && earlier_stamp == 0)
               ? append_unless_hung(home, std::move(records), lane, need)
               : append(*home, std::move(records), lane, need));
  if (home->latecomers && !parts.empty() && size > kChunkSize) home->latecomers->push_back(summary);
  if (const auto writer = writers_.find(blob); writer != writers_.end()) {
    writer->second.sealed = true;
    writer->second.shelf = home;
  }
  // A blob that came all at once has no spare chunks, and looking for some would cost a seek.
  if (parts.empty() && chunks.size() > 1) WICK_TRY(WICK_TRY(home->store.access()).index().set_checked(blob));
  // After a failure the audit finds the blob twice, and has it sealed again.
  if (!may_get_root) std::ignore = erase_gathered(blob, parts, *home);
  return signer_.receipt(summary, self_, run, stamp);
}

// Only the lines that were gathered go, since others may have come meanwhile.
Result<void> Holdings::erase_gathered(const BlobId& blob, Parts& parts, Shelf& home) {
  for (Part& part : parts) {
    if (part.shelf.get() == &home) {
      if (part.seal) part.shelf->erased_bytes += part.seal->root.size;
      continue;
    }
    ++trail_of(blob).moves;
    if (WICK_TRY(part.access.index().is_large_upload(blob))) {
      WICK_TRY(WICK_TRY(home.store.access()).index().set_large_upload(blob, true));
      WICK_TRY(part.access.index().set_large_upload(blob, false));
    }
    if (part.seal) part.lines.push_back({blob, part.seal->blob.root, part.seal->root, true});
    WICK_TRY(erase_lines(*part.shelf, std::move(part.lines)));
  }
  return {};
}

Result<proto::Receipt> Holdings::seal_again(const BlobId& blob, Lane lane) {
  const BlobSummary earlier = WICK_TRY(seal_of(blob)).blob;
  const Chunk root{earlier.root, WICK_TRY(read_verified(blob, earlier.root))};
  return seal(blob, earlier.size, {&root, 1}, Need::ordinary, lane);
}

Result<void> Holdings::rehouse(const BlobId& blob) {
  if (WICK_TRY(is_sealed(blob))) {
    WICK_TRY(seal_again(blob, Lane::background));
    return {};
  }
  const Locked locked = lock(blob);
  if (awaits_root(blob)) return fail(Code::busy);
  Parts parts = WICK_TRY(gatherer_.parts_of(blob));
  if (std::ranges::any_of(parts, [](const Part& part) { return part.seal.has_value(); }))
    return fail(Code::busy);
  const ShelfPointer home = WICK_TRY(gatherer_.gather(blob, parts, 0, Need::ordinary));
  // With no seal, nothing in the volumes would tell of the chunks that were borrowed.
  WICK_TRY(WICK_TRY(home->store.access()).index().flush());
  return erase_gathered(blob, parts, *home);
}

Result<std::vector<bool>> Holdings::borrow(const BlobId& blob, const BlobId& lender,
                                           std::span<const Hash> hashes) {
  WICK_TRY(keep(blob));
  const Parts parts = WICK_TRY(gatherer_.parts_of(lender));
  if (parts.empty()) return std::vector<bool>(hashes.size());
  const ShelfPointer& shelf =
      std::ranges::max_element(parts, {}, [](const Part& part) { return part.seal.has_value(); })->shelf;
  if (const auto writer = writers_.find(blob); writer != writers_.end() && writer->second.shelf.expired())
    writer->second.shelf = shelf;
  return shelf->shared_chunks.borrow(blob, lender, hashes);
}

Result<Bytes> Holdings::read(const BlobId& blob, const Hash& hash, DiskPriority priority, Extent part) {
  return search(blob, [&](Shelf& shelf) {
    return unless_recovering(shelf, [&] { return shelf.read(blob, hash, priority, part); });
  });
}

Result<Bytes> Holdings::read_verified(const BlobId& blob, const Hash& hash, DiskPriority priority) {
  return search(blob, [&](Shelf& shelf) {
    return unless_recovering(shelf, [&] { return shelf.read_verified(blob, hash, priority); });
  });
}

Result<Bytes> Holdings::leaf_hashes(const BlobId& blob, const Hash& hash, LeafSource source) {
  return search(blob, [&](Shelf& shelf) {
    return unless_recovering(shelf, [&] { return shelf.leaf_hashes(blob, hash, source); });
  });
}

Result<void> Holdings::confirm(const BlobId& blob, const Hash& hash) {
  return search(blob, [&](Shelf& shelf) {
    return unless_recovering(shelf, [&] { return shelf.confirm(blob, hash); });
  });
}

Result<std::pair<std::weak_ptr<const FilePages>, Location>> Holdings::pages_of(const BlobId& blob,
                                                                               const Hash& hash) {
  return search(blob, [&](Shelf& shelf) -> Result<std::pair<std::weak_ptr<const FilePages>, Location>> {
    const ChunkStore::Access access = WICK_TRY(shelf.store.access());
    const std::optional<Location> location = WICK_TRY(access.index().location_of(blob, hash));
    if (!location) return lacking();
    ++shelf.client_reads;
    return std::pair(WICK_TRY(access.volumes().pages_of(location->volume)), *location);
  });
}

Result<bool> Holdings::has_sound(const BlobId& blob, const Hash& hash) {
  Result<void> sound = lacking();
  if (shelves_.is_settled()) {
    sound = confirm(blob, hash);
  } else {
    for (const ShelfPointer& shelf : WICK_TRY(shelves_.open())) {
      sound = unless_recovering(*shelf, [&] { return shelf->confirm(blob, hash); });
      if (sound || sound.error().code != Code::corrupt) break;
    }
  }
  if (!sound && sound.error().code != Code::corrupt) return fail(sound.error());
  return sound.has_value();
}

Result<std::vector<Chunk>> Holdings::read_run(const BlobId& blob, std::span<const Hash> hashes) {
  return search(blob, [&](Shelf& shelf) {
    return unless_recovering(shelf, [&] { return shelf.read_run(blob, hashes, DiskPriority::repair); });
  });
}

Result<void> Holdings::erase_lines(Shelf& shelf, std::deque<Indexed> lines) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  while (!lines.empty()) {
    const auto end = lines.begin() + static_cast<ptrdiff_t>(std::min(lines.size(), kRowsPerTurn));
    const std::vector<Indexed> page(lines.begin(), end);
    lines.erase(lines.begin(), end);
    for (const Indexed& entry : page) shelf.erased_bytes += kRecordHeaderSize + entry.location.size;
    WICK_TRY(access.index().erase(page));
    if (!lines.empty()) loop_.yield();
  }
  return {};
}

// `except` is sorted.
Result<void> Holdings::erase_chunks(Shelf& shelf, const BlobId& blob, const Hashes& except,
                                    const std::optional<Seal>& seal) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  ChunkIndex& index = access.index();
  if (!shelf.shared_chunks.recovered()) return {};
  std::deque<Indexed> unwanted;
  const bool is_one_chunk = seal && seal->blob.size <= kChunkSize;
  if (!is_one_chunk) {
    // The blob is marked as checked first, so that a chunk which arrives meanwhile marks it as unchecked
    // again.
    WICK_TRY(except.empty() ? index.set_large_upload(blob, false) : index.set_checked(blob));
    WICK_TRY(index.visit_chunks(loop_, blob, [&](const Indexed& entry) {
      if (!std::ranges::binary_search(except, entry.hash)) unwanted.push_back(entry);
    }));
  }
  // The seal goes last, so that after a crash the audit finds the blob again.
  if (seal) unwanted.push_back({blob, seal->blob.root, seal->root, true});
  return erase_lines(shelf, std::move(unwanted));
}

Result<void> Holdings::erase(Shelf& shelf, const Seal& seal) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  const Locked locked = lock(seal.blob.id);
  const std::optional<Seal> now = WICK_TRY(access.index().seal_of(seal.blob.id));
  if (!now || now->stamp != seal.stamp || !writer_has_gone(*now)) return {};
  if (!now->released && WICK_TRY(awaits_sleeper(seal.blob.id))) return {};
  ++loop_.counter("file_blobs_erased_total");
  return erase_chunks(shelf, seal.blob.id, {}, now);
}

// A silent writer is waited for only with space that nobody else needs yet.
Result<bool> Holdings::awaits_sleeper(const BlobId& blob) {
  if (!shelves_.is_settled()) return true;
  if (WICK_TRY(is_large(blob))) {
    const Instant until = awaited_until_.try_emplace(blob, loop_.now() + kLargeUploadIdleTime).first->second;
    const DiskSpace space = WICK_TRY(shelves_.space());
    if (loop_.now() < until && space.free >= space.total / 10) return true;
  }
  return false;
}

// For an unsealed blob.
Result<bool> Holdings::awaits_writer(const BlobId& blob) {
  return idle_time(blob) < kUploadIdleTime || WICK_TRY(awaits_sleeper(blob)) ||
         idle_time(blob) < kUploadIdleTime;
}

Result<void> Holdings::tidy_one(Shelf& shelf, const BlobId& blob) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  if (!shelf.shared_chunks.recovered()) return fail(Code::unavailable, "the index has been opened again");
  const Locked locked = lock(blob);
  if (awaits_root(blob)) return {};
  Hashes needed;
  if (const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob))) {
    const Bytes root = WICK_TRY(shelf.read_verified(blob, seal->blob.root, DiskPriority::read));
    WICK_TRY(check_tree(shelf, seal->blob, root, {}, &needed));
    loop_.offload([&] { std::ranges::sort(needed); });
  } else if (WICK_TRY(awaits_writer(blob)) || shelf.store.in_doubt()) {
    return {};
  }
  WICK_TRY(erase_chunks(shelf, blob, needed, std::nullopt));
  return needed.empty() ? access.index().set_checked(blob) : Result<void>();
}

Result<std::vector<BlobId>> Holdings::tidy(Shelf& shelf) {
  WICK_TRY(shelf.shared_chunks.recover(
      [&](const BlobId& blob, const Hash& hash) {
        return shelf.read_verified(blob, hash, DiskPriority::read);
      },
      [&](const Blobs& blobs) { return unearth(shelf, blobs); }));
  std::vector<BlobId> incomplete;
  std::string after;
  while (true) {
    const std::vector<BlobId> page =
        WICK_TRY(WICK_TRY(shelf.store.access()).index().unchecked(after, kTidyPage));
    for (const BlobId& blob : page) {
      const Result<void> tidied = tidy_one(shelf, blob);
      if (!tidied && tidied.error().code != Code::corrupt) return fail(tidied.error());
      if (!tidied) incomplete.push_back(blob);
      loop_.yield();
    }
    if (page.size() < kTidyPage) break;
    after = view_of(page.back());
  }
  sweep_writers([](const Writer&) {});
  std::erase_if(awaited_until_,
                [&](const auto& upload) { return loop_.now() > upload.second + kLargeUploadIdleTime; });
  return incomplete;
}

Result<void> Holdings::relocate(Shelf& shelf, std::span<const Indexed> sharers) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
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
    WICK_TRY(shelf.append({std::move(record)}, Lane::background, Need::upkeep));
    if (!entry.is_root && sharers.size() > 1) moved = WICK_TRY(index.location_of(entry.blob, entry.hash));
  }
  return {};
}

}  // namespace wick::files
