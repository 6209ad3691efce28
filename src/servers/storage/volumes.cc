#include "servers/storage/volumes.h"

#include <sodium.h>

#include "platform/bad_sectors.h"
#include "platform/encoding.h"

namespace wick::files {
namespace {

constexpr std::string_view kMagic = "WKV1";
constexpr size_t kCheckedSize = kRecordHeaderSize - sizeof(uint64_t);
// While one writer syncs, the others copy into the page cache.
constexpr size_t kBulkWriters = 3;
// A sync costs a hard disk two seeks, so servers' own copies gather for one writer until they are this large.
constexpr size_t kBackgroundBatch = 32 << 20;
constexpr size_t kStreamBatch = 4 << 20;
// The quick lane writes over zeros, since a sync that need not record a new size takes half as long.
constexpr size_t kZerosAhead = 512 << 10;
constexpr size_t kMaxOpenFiles = 256;
constexpr size_t kReplayWindow = 4 << 20;
constexpr size_t kRecordsPerTurn = 1024;
// A drive can take seconds over each, so the rest of such a volume is left to the other copies.
constexpr int kMostBadBlocks = 64;
constexpr size_t kSummaryLineSize = sizeof(uint64_t) + kRecordHeaderSize;
constexpr size_t kSummaryTailSize = 2 * sizeof(uint64_t);
constexpr size_t kUsualSummarySize = 256 << 10;
// A volume of tiny files gets no summary, which the compactor would take for waste.
constexpr uint64_t kVolumeBytesForASummaryByte = 100;
constexpr size_t kSampleSize = 1 << 20;
// A read that takes longer than this was not served from memory.
constexpr Duration kSlowRead = 20ms;
constexpr size_t kReadsInAQueue = 4;
constexpr Duration kQueueMovesWithin = 300ms;
constexpr uint64_t kOwnerBits = (1 << 24) - 1;

size_t rest_of_sector(uint64_t offset) { return (kSectorSize - offset % kSectorSize) % kSectorSize; }

size_t summary_size(size_t records) {
  const size_t used = records * kSummaryLineSize + kSummaryTailSize;
  return used + rest_of_sector(used);
}

// The quick lane has one short write at a time, for which a save is waiting as it does for the log.
DiskPriority priority_of(Lane lane) {
  if (lane == Lane::quick) return DiskPriority::log;
  return lane == Lane::background ? DiskPriority::repair : DiskPriority::write;
}

uint64_t short_hash(const std::string& input, const Secret& key) {
  std::array<uint8_t, crypto_shorthash_BYTES> sum{};
  crypto_shorthash(sum.data(), as_octets(input).data(), input.size(), key.data());
  return get_big_endian<uint64_t>(sum.data());
}

// What cannot be read comes as zeros.
Bytes salvage(DiskFile& file, uint64_t offset, size_t size, int& bad_blocks, std::optional<uint64_t>& gap) {
  if (Result<Bytes> whole = file.read(offset, size, DiskPriority::read)) return *whole;
  std::string bytes;
  const uint64_t end = std::min(offset + size, file.size());
  for (uint64_t at = offset; at < end && bad_blocks < kMostBadBlocks; at = offset + bytes.size()) {
    const size_t count = std::min(kSectorSize - at % kSectorSize, end - at);
    if (const Result<Bytes> block = file.read(at, count)) {
      bytes += block->view();
    } else {
      if (!gap) gap = at;
      ++bad_blocks;
    }
    bytes.resize(at + count - offset);
  }
  return Bytes(std::move(bytes));
}

}  // namespace

std::string volume_name(VolumeId volume) {
  return std::string(kVolumeFolder) + "/" + to_hex(big_endian(volume));
}

std::optional<VolumeId> volume_id(std::string_view file_name) {
  const std::optional<std::string> id = from_hex(file_name);
  if (!id || id->size() != sizeof(VolumeId)) return std::nullopt;
  return get_big_endian<VolumeId>(id->data());
}

VolumeId VolumeIds::make(uint64_t random) const {
  const uint64_t high = random & ~kOwnerBits;
  return high | (short_hash(big_endian(server_) + big_endian(high), key_) & kOwnerBits);
}

struct Volumes::Batch {
  explicit Batch(Loop& loop) : done(loop) {}

  std::vector<Record> records;
  size_t bytes = 0;
  std::optional<Result<void>> result;
  Signal done;
};

Volumes::Volumes(Loop& loop, Disk& disk, const ClusterKeys& keys, ServerId self, Indexer indexer)
    : loop_(loop),
      disk_(disk),
      key_(keys.derive_lasting("volume headers")),
      ids_(keys, self),
      indexer_(std::move(indexer)),
      written_(loop),
      threads_(loop) {
  writers_.push_back(std::make_unique<Writer>(loop, Lane::quick));
  for (size_t count = 0; count < kBulkWriters; ++count) {
    for (const Lane lane : {Lane::bulk, Lane::stream, Lane::background})
      writers_.push_back(std::make_unique<Writer>(loop, lane));
  }
  for (const auto& writer : writers_) threads_.spawn([this, &writer = *writer] { run(writer); });
}

Result<void> Volumes::load(uint64_t volume_limit) {
  volume_limit_ = volume_limit;
  zeros_ = Bytes(std::string(std::min<uint64_t>(kZerosAhead, volume_limit / 8), '\0'));
  for (const auto& writer : writers_) writer->volume = 0;
  sizes_.clear();
  gaps_.clear();
  unremoved_.clear();
  open_.clear();
  are_outdated_ = false;
  stored_ = 0;
  const std::vector<std::string> names = WICK_TRY(disk_.list(kVolumeFolder));
  return parallel_for(loop_, names.size(), 8, [&](size_t index) -> Result<void> {
    const std::optional<VolumeId> id = volume_id(names[index]);
    if (!id) return {};
    const VolumeId volume = *id;
    auto file = disk_.open_file(volume_name(volume));
    if (!file && is_disk_failure(file.error().message)) {
      gaps_[volume] = 0;
      return {};
    }
    const uint64_t size = WICK_TRY(std::move(file))->size();
    sizes_[volume] = size;
    stored_ += size;
    return {};
  });
}

Result<std::shared_ptr<DiskFile>> Volumes::file_of(VolumeId volume) {
  if (const auto found = open_.find(volume); found != open_.end()) return found->second;
  if (!sizes_.contains(volume)) return fail(Code::corrupt, "a volume is missing");
  std::shared_ptr<DiskFile> file = WICK_TRY(disk_.open_file(volume_name(volume)));
  if (!sizes_.contains(volume)) return file;
  // Opening makes a volume again that has been removed.
  if (!open_.contains(volume) && file->size() < sizes_[volume]) are_outdated_ = true;
  if (open_.size() >= kMaxOpenFiles) {
    // Ids are random, so closing a neighbour is as good as closing one at random. A writer's file must stay
    // open, since it knows the volume's size.
    auto victim = open_.lower_bound(volume);
    if (victim == open_.end()) victim = open_.begin();
    const auto writes_it = [&](const auto& writer) {
      return writer->volume == victim->first || writer->writing == victim->first;
    };
    if (std::ranges::none_of(writers_, writes_it)) open_.erase(victim);
  }
  return open_.try_emplace(volume, std::move(file)).first->second;
}

Volumes::Writer& Volumes::writer_for(const BlobId& blob, Lane lane) {
  std::vector<Writer*> of_lane;
  for (const auto& writer : writers_) {
    if (writer->lane == lane) of_lane.push_back(writer.get());
  }
  if (keeps_blobs_together_ && lane == Lane::bulk) return *of_lane[blob.front() % of_lane.size()];
  return *std::ranges::min(of_lane, {}, [&](const Writer* writer) -> size_t {
    const size_t waiting = writer->next ? writer->next->bytes : 0;
    if (lane == Lane::background) return waiting / kBackgroundBatch;
    if (keeps_blobs_together_) return waiting / kStreamBatch;
    return (writer->busy_since == kNever ? 0 : 1) + (writer->next ? writer->next->records.size() : 0);
  });
}

Result<void> Volumes::append(std::vector<Record> records, Lane lane) {
  Writer& writer = writer_for(records.at(0).blob, lane);
  if (!writer.next) writer.next = std::make_shared<Batch>(loop_);
  const std::shared_ptr<Batch> batch = writer.next;
  for (const Record& record : records) batch->bytes += record.chunk.bytes.size();
  std::ranges::move(records, std::back_inserter(batch->records));
  writer.work.notify_one();
  batch->done.wait_for([&] { return batch->result.has_value(); });
  return *batch->result;
}

void Volumes::run(Writer& writer) {
  while (true) {
    writer.work.wait_for([&] { return writer.next != nullptr; });
    const std::shared_ptr<Batch> batch = std::exchange(writer.next, nullptr);
    writer.busy_since = loop_.now();
    batch->result = write(writer, batch->records);
    // After a failed write or sync nothing is known about the volume's end.
    if (!*batch->result) writer.volume = 0;
    if (writer.volume != 0 && sizes_[writer.volume] >= volume_limit_) std::ignore = write_summary(writer);
    writer.busy_since = kNever;
    writer.writing = 0;
    batch->done.notify_all();
    written_.notify_all();
  }
}

Result<void> Volumes::write(Writer& writer, std::vector<Record>& records) {
  if (writer.volume == 0) {
    writer.summary.clear();
    do {
      writer.volume = ids_.make(loop_.random_below(UINT64_MAX));
    } while (sizes_.contains(writer.volume) || gaps_.contains(writer.volume));
    sizes_[writer.volume] = 0;
  }
  const VolumeId volume = writer.writing = writer.volume;
  const std::shared_ptr<DiskFile> file = WICK_TRY(file_of(volume));
  const uint64_t start = sizes_[volume];
  uint64_t end = start;
  std::vector<Bytes> pieces;
  if (keeps_blobs_together_) std::ranges::stable_sort(records, {}, &Record::blob);
  for (Record& record : records) {
    record.location = {volume, end + kRecordHeaderSize, static_cast<uint32_t>(record.chunk.bytes.size())};
    end = record.location.offset + record.location.size;
    pieces.emplace_back(header_of(record));
    if (is_summary_short(writer))
      writer.summary += big_endian(record.location.offset - kRecordHeaderSize).append(pieces.back().view());
    pieces.push_back(record.chunk.bytes);
  }
  pieces.push_back(padding_.slice(0, rest_of_sector(end)));
  end += rest_of_sector(end);
  if (writer.lane == Lane::quick && end > file->size() && end - start < zeros_.size() / 4)
    pieces.push_back(zeros_);
  sizes_[volume] = end;
  stored_ += end - start;
  if (Result<void> written = file->write(start, pieces, true, priority_of(writer.lane)); !written) {
    sizes_[volume] = std::clamp(file->size(), start, end);
    stored_ -= end - sizes_[volume];
    return written;
  }
  ++loop_.counter("file_volume_syncs_total");
  if (writer.lane == Lane::stream || writer.lane == Lane::background) file->uncache(0, end);
  return indexer_(volume, end, records);
}

bool Volumes::is_summary_short(const Writer& writer) const {
  return writer.summary.size() + kSectorSize < volume_limit_ / kVolumeBytesForASummaryByte;
}

// It is a write of its own, so that it lists only records that have been synced.
Result<void> Volumes::write_summary(Writer& writer) {
  const VolumeId volume = std::exchange(writer.volume, 0);
  if (!is_summary_short(writer)) return {};
  const std::shared_ptr<DiskFile> file = WICK_TRY(file_of(volume));
  std::string summary = std::exchange(writer.summary, {});
  const uint64_t records = summary.size() / kSummaryLineSize;
  summary.resize(summary_size(records) - kSummaryTailSize);
  append_big_endian(summary, records);
  // Any zeros that were written ahead stay before it.
  const uint64_t start = file->size() + rest_of_sector(file->size());
  append_big_endian(summary, checksum(summary, volume, start));
  const uint64_t end = start + summary.size();
  WICK_TRY(file->write(start, std::array{Bytes(std::move(summary))}, true, priority_of(writer.lane)));
  stored_ += end - std::exchange(sizes_[volume], end);
  return indexer_(volume, end, {});
}

std::optional<std::vector<Record>> Volumes::read_summary(VolumeId volume) {
  const std::shared_ptr<DiskFile> file = file_of(volume).value_or(nullptr);
  const auto last_bytes = [&](uint64_t count) {
    const uint64_t from = file->size() - std::min(count, file->size());
    return file->read(from, file->size() - from, DiskPriority::read).value_or(Bytes());
  };
  Bytes summary = file ? last_bytes(kUsualSummarySize) : Bytes();
  if (summary.size() < kSummaryTailSize) return std::nullopt;
  const auto count = get_big_endian<uint64_t>(summary.data() + summary.size() - kSummaryTailSize);
  if (count == 0 || count > file->size() / kVolumeBytesForASummaryByte / kSummaryLineSize)
    return std::nullopt;
  const size_t size = summary_size(count);
  summary = size <= summary.size() ? summary.slice(summary.size() - size) : last_bytes(size);
  const size_t checked = size - sizeof(uint64_t);
  if (summary.size() != size || get_big_endian<uint64_t>(summary.data() + checked) !=
                                    checksum(summary.view().substr(0, checked), volume, file->size() - size))
    return std::nullopt;
  std::vector<Record> records;
  loop_.offload([&] {
    for (std::string_view lines = summary.view(); records.size() < count;
         lines.remove_prefix(kSummaryLineSize)) {
      auto record =
          parse_header(lines.substr(sizeof(uint64_t)), volume, get_big_endian<uint64_t>(lines.data()));
      if (!record) return;
      records.push_back(std::move(*record));
    }
  });
  return records.size() == count ? std::optional(std::move(records)) : std::nullopt;
}

Duration Volumes::stalled_for() const {
  return loop_.now() - std::min(loop_.now(), writers_.front()->busy_since);
}

Result<Bytes> Volumes::read(const Location& location, DiskPriority priority) {
  const Instant started = loop_.now();
  ++reads_;
  ++reads_total_;
  const Finally ended([&] { --reads_; });
  const std::shared_ptr<DiskFile> file = WICK_TRY(file_of(location.volume));
  Bytes bytes = WICK_TRY(priority == DiskPriority::scrub && scrubs_device_
                             ? file->read_device(location.offset, location.size, priority)
                             : file->read(location.offset, location.size, priority));
  if (loop_.now() > started + kSlowRead) slow_read_ended_ = loop_.now();
  if (bytes.size() != location.size) return fail(Code::corrupt, "a volume has been cut short");
  return bytes;
}

Result<Bytes> Volumes::read_record(const Location& location, DiskPriority priority) {
  const Bytes bytes = WICK_TRY(read({location.volume, location.offset - kRecordHeaderSize,
                                     static_cast<uint32_t>(location.size + kRecordHeaderSize)},
                                    priority));
  if (!is_header_of(bytes.view(), location)) return fail(Code::corrupt, "a record's header is damaged");
  return bytes.slice(kRecordHeaderSize);
}

bool Volumes::is_header_of(std::string_view header, const Location& location) const {
  return parse_header(header, location.volume, location.offset - kRecordHeaderSize).has_value();
}

bool Volumes::has_queue() const {
  return reads_ >= kReadsInAQueue && loop_.now() < slow_read_ended_ + kQueueMovesWithin;
}

Result<void> Volumes::uncache(const Location& location) {
  const std::shared_ptr<DiskFile> file = WICK_TRY(file_of(location.volume));
  if (!WICK_TRY(file->has_its_name())) return fail(Code::corrupt, "a volume is missing");
  file->uncache(location.offset, location.size);
  return {};
}

// The volumes that only one of the folder and this object knows of.
Result<std::set<VolumeId>> Volumes::strays() {
  const std::vector<std::string> names = WICK_TRY(disk_.list(kVolumeFolder));
  std::vector<VolumeId> written;
  for (const auto& [volume, size] : sizes_) {
    if (size > 0) written.push_back(volume);
  }
  std::set<VolumeId> gone;
  std::set<VolumeId> come;
  loop_.offload([&] {
    for (const std::string& name : names) {
      if (const std::optional<VolumeId> volume = volume_id(name)) come.insert(*volume);
    }
    for (const VolumeId volume : written) {
      if (come.erase(volume) == 0) gone.insert(volume);
    }
  });
  std::erase_if(come, [&](VolumeId volume) {
    return sizes_.contains(volume) || gaps_.contains(volume) || unremoved_.contains(volume) ||
           !ids_.is_own(volume);
  });
  gone.merge(come);
  return gone;
}

Result<void> Volumes::check_names() {
  // A volume that is made or removed during a listing seems astray, but not in two listings.
  if (const std::set<VolumeId> first = WICK_TRY(strays()); !first.empty()) {
    for (const VolumeId volume : WICK_TRY(strays())) are_outdated_ |= first.contains(volume);
  }
  for (const auto& [volume, file] : std::map(open_)) {
    if (!WICK_TRY(file->has_its_name()) && sizes_.contains(volume)) are_outdated_ = true;
  }
  return {};
}

void Volumes::close(VolumeId volume) {
  for (const auto& writer : writers_) {
    if (writer->volume == volume) writer->volume = 0;
    written_.wait_for([&] { return writer->writing != volume; });
  }
}

Result<void> Volumes::remove(VolumeId volume) {
  stored_ -= sizes_[volume];
  sizes_.erase(volume);
  gaps_.erase(volume);
  open_.erase(volume);
  unremoved_.insert(volume);
  WICK_TRY(disk_.remove(volume_name(volume)));
  unremoved_.erase(volume);
  return {};
}

uint64_t Volumes::checksum(std::string_view bytes, VolumeId volume, uint64_t offset) const {
  return short_hash(std::string(bytes) + big_endian(volume) + big_endian(offset), key_);
}

std::string Volumes::header_of(const Record& record) const {
  std::string header(kMagic);
  append_big_endian(header, record.location.size);
  header.append(view_of(record.blob)).append(view_of(record.chunk.hash));
  append_big_endian(header, record.file_size);
  append_big_endian(header, record.stamp);
  append_big_endian(header,
                    checksum(header, record.location.volume, record.location.offset - kRecordHeaderSize));
  return header;
}

std::optional<Record> Volumes::parse_header(std::string_view bytes, VolumeId volume, uint64_t offset) const {
  if (bytes.size() < kRecordHeaderSize || !bytes.starts_with(kMagic) ||
      get_big_endian<uint64_t>(bytes.data() + kCheckedSize) !=
          checksum(bytes.substr(0, kCheckedSize), volume, offset)) {
    return std::nullopt;
  }
  Record record;
  bytes.remove_prefix(kMagic.size());
  record.location = {volume, offset + kRecordHeaderSize, *take_big_endian<uint32_t>(bytes)};
  copy_exactly(bytes.substr(0, sizeof(BlobId)), record.blob);
  copy_exactly(bytes.substr(sizeof(BlobId), sizeof(Hash)), record.chunk.hash);
  bytes.remove_prefix(sizeof(BlobId) + sizeof(Hash));
  record.file_size = *take_big_endian<uint64_t>(bytes);
  record.stamp = *take_big_endian<uint64_t>(bytes);
  return record;
}

Result<Volumes::Sample> Volumes::sample(VolumeId volume) {
  constexpr size_t kHashAt = kMagic.size() + sizeof(uint32_t) + sizeof(BlobId);
  const Bytes bytes = WICK_TRY(WICK_TRY(file_of(volume))->read(0, kSampleSize));
  Sample sample;
  for (size_t at = 0;
       at + kRecordHeaderSize <= bytes.size() && bytes.view().substr(at).starts_with(kMagic);) {
    const std::string_view rest = bytes.view().substr(at);
    const auto size = get_big_endian<uint32_t>(rest.data() + kMagic.size());
    if (std::optional<Record> record = parse_header(rest, volume, at)) {
      sample.records.push_back(std::move(*record));
    } else if (view_of(sha256(rest.substr(kRecordHeaderSize, size))) == rest.substr(kHashAt, sizeof(Hash))) {
      ++sample.foreign;
    }
    at += kRecordHeaderSize + size;
    if (!bytes.slice(at).view().starts_with(kMagic)) at += rest_of_sector(at);
  }
  return sample;
}

bool Volumes::can_read_a_gap() {
  return std::ranges::any_of(std::map(gaps_), [&](const auto& gap) {
    const auto file = disk_.open_file(volume_name(gap.first));
    return file && (*file)->sync() && (*file)->read(gap.second, 1);
  });
}

Result<void> Volumes::replay(VolumeId volume, uint64_t offset, const Indexer& indexer) {
  std::optional<uint64_t> gap;
  WICK_TRY(read_through(volume, offset, indexer, gap));
  if (gap) gaps_[volume] = *gap;
  return {};
}

Result<void> Volumes::visit(VolumeId volume, const std::function<Result<void>(const Record&)>& visitor) {
  const auto visit_each = [&](VolumeId, uint64_t, std::span<const Record> records) -> Result<void> {
    for (size_t seen = 0; const Record& record : records) {
      WICK_TRY(visitor(record));
      if (++seen % kRecordsPerTurn == 0) loop_.yield();
    }
    return {};
  };
  if (const auto records = read_summary(volume)) return visit_each(volume, 0, *records);
  std::optional<uint64_t> gap;
  return read_through(volume, 0, visit_each, gap);
}

Result<void> Volumes::read_through(VolumeId volume, uint64_t offset, const Indexer& indexer,
                                   std::optional<uint64_t>& gap) {
  const std::shared_ptr<DiskFile> file = file_of(volume).value_or(nullptr);
  // A killed server leaves writes that are readable but not yet on the disk, and a failed sync leaves some
  // that never will be.
  if (file == nullptr || !file->sync()) {
    gap = offset;
    return {};
  }
  file->uncache(offset, file->size());
  uint64_t end = offset;
  for (int bad_blocks = 0; offset < file->size() && bad_blocks < kMostBadBlocks;) {
    // It overlaps the next window by the largest record.
    const Bytes window =
        salvage(*file, offset, kReplayWindow + kRecordHeaderSize + kChunkSize, bad_blocks, gap);
    std::vector<Record> records;
    size_t at = 0;
    loop_.offload([&] {
      while (at < kReplayWindow) {
        std::optional<Record> record = parse_header(window.slice(at).view(), volume, offset + at);
        if (!record) {
          at = std::min(window.view().find(kMagic, at + 1), kReplayWindow);
          continue;
        }
        const Bytes chunk = window.slice(at + kRecordHeaderSize, record->location.size);
        at += kRecordHeaderSize + record->location.size;
        if (sha256(chunk.view()) == record->chunk.hash) records.push_back(std::move(*record));
      }
    });
    offset = std::min(offset + at, file->size());
    loop_.counter("file_records_replayed_total") += static_cast<int64_t>(records.size());
    if (bad_blocks == 0 && !records.empty())
      end = records.back().location.offset + records.back().location.size;
    WICK_TRY(indexer(volume, end, records));
  }
  return {};
}

}  // namespace wick::files
