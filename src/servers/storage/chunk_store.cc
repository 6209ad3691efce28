#include "servers/storage/chunk_store.h"

#include <spdlog/spdlog.h>

#include "client/files/staging.h"
#include "protocol/disk_reserve.h"

namespace wick::files {
namespace {

constexpr Duration kOpenWait = 2s;
constexpr Duration kStallTime = 400ms;
constexpr Duration kMeasureEvery = 1s;
// Together these bound how much a restart must read again.
constexpr Duration kFlushEvery = 2s;
constexpr uint64_t kFlushBytes = 32 << 20;
constexpr int kTurnsBeforeReleasesAreFlushed = 5;
constexpr int kTurnsBetweenRereads = 5;
constexpr size_t kRecordsPerTurn = 512;

// Compacting one volume must fit well within the disk's reserve.
uint64_t volume_limit_of(uint64_t total) { return reserve_of(total) / 8; }

}  // namespace

ChunkStore::Access::~Access() {
  if (chunk_store_ != nullptr && --chunk_store_->users_ == 0 && !chunk_store_->open_)
    chunk_store_->changed_.notify_all();
}

ChunkStore::ChunkStore(Loop& loop, Disk& disk, Disk& index_disk, std::string index_name,
                       const ClusterKeys& keys, ServerId self)
    : loop_(loop),
      disk_(disk),
      index_disk_(index_disk),
      index_name_(std::move(index_name)),
      changed_(loop),
      volumes_(loop, disk, keys, self,
               [this](VolumeId volume, uint64_t end, std::span<const Record> records) {
                 for (const Record& record : records)
                   unflushed_bytes_ += kRecordHeaderSize + record.location.size;
                 leaves_.store_soon(records);
                 return index_->add(volume, end, records);
               }),
      leaves_(loop, disk, keys, volumes_,
              [this](uint64_t bytes) { return take_room(bytes, Need::ordinary) && !nearly_full(); }),
      threads_(loop) {
  // Only the disk with the index is taken to be flash.
  if (&disk != &index_disk) {
    volumes_.keep_blobs_together();
    leaves_.read_widely();
  }
  threads_.spawn([this] { keep_open(); });
}

void ChunkStore::close() {
  closed_ = true;
  open_ = false;
  changed_.notify_all();
  threads_.join();
  leaves_.close();
  volumes_.close_files();
}

Result<ChunkStore::Access> ChunkStore::access() {
  if (!open_) changed_.wait_for([&] { return open_ || closed_; }, loop_.now() + kOpenWait);
  if (!open_) return still_reading();
  return Access(*this);
}

void ChunkStore::flush_index_soon() { unflushed_bytes_ = std::max(unflushed_bytes_, kFlushBytes); }

bool ChunkStore::stalled() const { return !open_ || volumes_.stalled_for() > kStallTime; }

void ChunkStore::keep_open() {
  while (!closed_) {
    const Result<void> opened = open();
    if (opened && !closed_) tend();
    const bool damaged = (!opened && opened.error().code == Code::corrupt) || (index_ && index_->damaged());
    index_.reset();
    if (damaged) {
      spdlog::warn("rebuilding the index of files: {}", opened ? "it is damaged" : opened.error().message);
      ++loop_.counter("file_index_rebuilds_total");
      std::ignore = index_disk_.remove(index_name_);
      loop_.sleep_for(100ms);
    } else if (!opened) {
      spdlog::warn("cannot open the index of files: {}", opened.error().message);
      rest(5s);
    }
  }
}

// Keeps the store open until its index is damaged, could list more, or lists volumes that have gone.
void ChunkStore::tend() {
  open_ = true;
  ++openings_;
  owed_ = UINT64_MAX;
  changed_.notify_all();
  if (in_doubt()) spdlog::error("parts of {} volumes cannot be read", volumes_.gaps().size());
  for (int turn = 1; !index_->damaged() && !volumes_.are_outdated(); ++turn) {
    if (turn % kTurnsBetweenRereads == 0) {
      if (volumes_.can_read_a_gap() || (volumes_.check_names() && volumes_.are_outdated())) break;
    }
    if (!rest(kFlushEvery)) break;
    const bool release_waits = turn % kTurnsBeforeReleasesAreFlushed == 0 && index_->has_unflushed_release();
    if (unflushed_bytes_ < kFlushBytes && !release_waits) continue;
    unflushed_bytes_ = 0;
    std::ignore = index_->flush();
  }
  open_ = false;
  if (volumes_.are_outdated()) {
    spdlog::error("volumes were removed or replaced while in use, so their disk is read again");
    ++upsets_;
  }
  changed_.wait_for([&] { return users_ == 0; });
}

Result<void> ChunkStore::open() {
  const Result<DiskSpace> room = space();
  loaded_ = room ? volumes_.load(volume_limit_of(room->total)) : fail(room.error());
  // Only the index can be rebuilt, so a volume's error must not be mistaken for damage to the index.
  if (!loaded_) return fail(Code::io, loaded_.error().message);
  leaves_.tidy();
  return outlast_failure(loop_, index_disk_, always, [this] { return open_index(); });
}

Result<void> ChunkStore::open_index() {
  index_.reset();
  index_ = std::make_unique<ChunkIndex>(loop_, index_disk_, WICK_TRY(index_disk_.open_store(index_name_)));
  std::map<VolumeId, uint64_t> ends = WICK_TRY(index_->indexed_ends());
  was_rebuilt_ = ends.empty();
  for (const auto& [volume, end] : ends) {
    const auto found = volumes_.sizes().find(volume);
    if (found == volumes_.sizes().end() ? !volumes_.gaps().contains(volume) : found->second < end) {
      return fail(Code::corrupt, "it lists bytes that are not in the volumes");
    }
  }
  for (const auto& [volume, size] : volumes_.sizes()) {
    if (ends[volume] < size) WICK_TRY(replay(volume, ends[volume]));
  }
  return {};
}

Result<void> ChunkStore::replay(VolumeId volume, uint64_t from) {
  unflushed_bytes_ += volumes_.sizes().at(volume) - from;
  if (from == 0 && WICK_TRY(replay_summary(volume))) return {};
  return volumes_.replay(volume, from, std::bind_front(&ChunkStore::add_replayed, this));
}

// False if the volume must be read through after all. A chunk that was mended has two records, and the
// damaged one must not win.
Result<bool> ChunkStore::replay_summary(VolumeId volume) {
  const std::optional<std::vector<Record>> records = volumes_.read_summary(volume);
  if (!records) return false;
  std::vector<Record> page;
  for (const Record& record : *records) {
    const bool has_rival = record.is_root()
                               ? WICK_TRY(index_->seal_of(record.blob)).has_value()
                               : WICK_TRY(index_->location_of(record.blob, record.chunk.hash)).has_value();
    if (has_rival) {
      const Result<Bytes> bytes = volumes_.read(record.location, DiskPriority::read);
      if (!bytes) return false;
      if (hash_of(loop_, *bytes) != record.chunk.hash) continue;
    }
    page.push_back(record);
    if (page.size() < kRecordsPerTurn) continue;
    WICK_TRY(add_replayed(volume, 0, std::exchange(page, {})));
    loop_.yield();
  }
  WICK_TRY(add_replayed(volume, volumes_.sizes().at(volume), page));
  ++loop_.counter("file_summaries_replayed_total");
  return true;
}

// Volumes are replayed in no particular order, but a blob's stamp must never go down.
Result<void> ChunkStore::add_replayed(VolumeId volume, uint64_t end, std::span<const Record> found) {
  std::vector<Record> records(found.begin(), found.end());
  for (Record& record : records) {
    if (!record.is_root()) continue;
    const std::optional<Seal> seal = WICK_TRY(index_->seal_of(record.blob));
    if (seal) record.stamp = std::max(record.stamp, seal->stamp);
  }
  return index_->add(volume, end, records, was_rebuilt_);
}

Result<DiskSpace> ChunkStore::space() {
  measured_at_ = loop_.now();
  measured_ = WICK_TRY(disk_.space(kVolumeFolder));
  free_ = measured_.free - std::min(measured_.free, reserve_of(measured_.total));
  return last_space();
}

uint64_t ChunkStore::capacity() const { return measured_.total - reserve_of(measured_.total); }

uint64_t ChunkStore::kept_from_thirds() const {
  return headroom_of(measured_.total) - std::min(headroom_of(measured_.total), reserve_of(measured_.total));
}

uint64_t ChunkStore::free_for_thirds() const {
  const uint64_t spare = free_ - std::min(free_, kept_from_thirds());
  return spare - std::min(spare, owed_);
}

uint64_t ChunkStore::room(Need need) const {
  const uint64_t free = need == Need::third_copy ? free_for_thirds() : free_;
  return free - std::min(free, promised_);
}

Result<std::shared_ptr<void>> ChunkStore::take_room(uint64_t bytes, Need need) {
  if (need == Need::upkeep) return nullptr;
  // Another server may be filling the same disk as fast, so a measurement is good for only part of the
  // reserve.
  const uint64_t reserve = reserve_of(measured_.total);
  const bool has_written_much = measured_.free > free_ + reserve + reserve / 8;
  // Nobody waits for a third copy, and no reserve makes up for an old measurement of its room.
  if (need == Need::third_copy || loop_.now() >= measured_at_ + kMeasureEvery || has_written_much ||
      room(need) < promised_ + 2 * bytes)
    WICK_TRY(space());
  if (room(need) < bytes) {
    if (need == Need::ordinary && making_room_) return fail(Code::unavailable, std::string(kMakingRoom));
    return fail(Code::no_space,
                "fewer than two servers have room for the file; remove files and `wick forget` them, or add "
                "a server");
  }
  promised_ += bytes;
  return std::shared_ptr<void>(this, [this, bytes](void*) {
    promised_ -= bytes;
    free_ -= std::min(free_, bytes);
  });
}

}  // namespace wick::files
