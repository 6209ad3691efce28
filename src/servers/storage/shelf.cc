#include "servers/storage/shelf.h"

#include "client/files/leaf_hashes.h"

namespace wick::files {
namespace {

constexpr size_t kQuickLaneBytes = 64 << 10;
// A hard disk passes over this much in less time than a seek takes.
constexpr uint64_t kLongestGapRead = 1 << 20;
constexpr uint64_t kLongestRead = 6 << 20;
constexpr Duration kConfirmedFor = 5s;
// This spans two tests of a watched disk.
constexpr Duration kRefusalLasts = 15s;

uint64_t end_of(const Indexed& line) { return line.location.offset + line.location.size; }

Result<std::optional<Location>> locate_in(ChunkIndex& index, const BlobId& blob, const Hash& hash) {
  const std::optional<Seal> seal = WICK_TRY(index.seal_of(blob));
  if (seal && seal->blob.root == hash) return seal->root;
  return index.location_of(blob, hash);
}

// In the order in which they are on the disk.
Result<std::vector<Indexed>> lines_of_run(ChunkIndex& index, const BlobId& blob,
                                          std::span<const Hash> hashes) {
  const std::optional<Seal> seal = WICK_TRY(index.seal_of(blob));
  std::vector<Indexed> lines;
  if (hashes.empty()) lines = WICK_TRY(index.first_chunks(blob, kChunksInARun));
  if (seal && (hashes.empty() || std::ranges::count(hashes, seal->blob.root) > 0))
    lines.push_back({blob, seal->blob.root, seal->root});
  for (const Hash& hash : hashes) {
    if (seal && hash == seal->blob.root) continue;
    if (const auto location = WICK_TRY(index.location_of(blob, hash)))
      lines.push_back({blob, hash, *location});
  }
  std::ranges::sort(lines, {}, &Indexed::location);
  return lines;
}

// How many of the first lines are best read together.
size_t count_neighbours(std::span<const Indexed> lines) {
  const auto apart = std::ranges::adjacent_find(lines, [&](const Indexed& one, const Indexed& next) {
    return next.location.volume != one.location.volume ||
           next.location.offset > end_of(one) + kLongestGapRead ||
           end_of(next) > lines.front().location.offset + kLongestRead;
  });
  return apart == lines.end() ? lines.size() : apart - lines.begin() + 1;
}

// Tries `attempt` where the chunk is, and notes damage there if that fails.
Result<Bytes> at_location(Shelf& shelf, const BlobId& blob, const Hash& hash,
                          const std::function<Result<Bytes>(Volumes&, const Location&)>& attempt) {
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  std::optional<Location> tried;
  while (const std::optional<Location> location = WICK_TRY(locate_in(access.index(), blob, hash))) {
    if (location == tried) {
      // Linux may still have the good bytes, and a read of those would take the damage for mended.
      std::ignore = access.volumes().uncache(*location);
      shelf.shared_chunks.note_damage(*location);
      break;
    }
    Result<Bytes> bytes = attempt(access.volumes(), *location);
    if (bytes || bytes.error().code == Code::unavailable) return bytes;
    // Compaction may have just moved it.
    tried = location;
  }
  return lacking();
}

Result<Bytes> verified(Shelf& shelf, Bytes bytes, const Location& location, const Hash& hash) {
  if (hash_of(shelf.loop, bytes) != hash) return lacking();
  shelf.shared_chunks.note_sound(location);
  return bytes;
}

}  // namespace

Shelf::Shelf(Loop& loop, std::shared_ptr<WatchedDisk> disk, Disk& own_folder, std::string index_name,
             const ClusterKeys& keys, ServerId self)
    : loop(loop),
      disk(std::move(disk)),
      store(loop, this->disk ? *this->disk : own_folder, own_folder, std::move(index_name), keys, self),
      shared_chunks(loop, store) {}

bool Shelf::takes(uint64_t bytes, Need need) const {
  return store.is_open() && offers_room() && !is_suspect() && store.room(need) > bytes;
}

void Shelf::note_refusal(uint64_t bytes) {
  if (store.last_space().free > bytes) refuses_until = loop.now() + kRefusalLasts;
}

Result<std::optional<Location>> Shelf::locate(const BlobId& blob, const Hash& hash) {
  return locate_in(WICK_TRY(store.access()).index(), blob, hash);
}

Result<Bytes> Shelf::read(const BlobId& blob, const Hash& hash, DiskPriority priority, Extent part) {
  if (priority == DiskPriority::read) ++client_reads;
  return at_location(*this, blob, hash, [&](Volumes& volumes, const Location& location) {
    const Extent stored = part.within({0, location.size});
    return volumes.read(
        {location.volume, location.offset + stored.begin, static_cast<uint32_t>(stored.size())}, priority);
  });
}

Result<Bytes> Shelf::read_verified(const BlobId& blob, const Hash& hash, DiskPriority priority) {
  Result<Bytes> read =
      at_location(*this, blob, hash, [&](Volumes& volumes, const Location& location) -> Result<Bytes> {
        Bytes bytes = WICK_TRY(priority == DiskPriority::scrub ? volumes.read_record(location, priority)
                                                               : volumes.read(location, priority));
        return verified(*this, std::move(bytes), location, hash);
      });
  // Whatever spoilt this record may have spoilt others since they were confirmed.
  if (!read && read.error().code == Code::corrupt) confirmed = {};
  return read;
}

Result<Bytes> Shelf::leaf_hashes(const BlobId& blob, const Hash& hash, LeafSource source) {
  const ChunkStore::Access access = WICK_TRY(store.access());
  const std::optional<Location> location = WICK_TRY(locate_in(access.index(), blob, hash));
  if (!location) return lacking();
  std::optional<Bytes> stored = access.leaves().find(*location, hash);
  if (stored && source != LeafSource::chunk && !shared_chunks.is_damaged(*location)) return *stored;
  if (source == LeafSource::stored) return Bytes();
  Bytes hashes = leaf_hashes_of(WICK_TRY(read_verified(blob, hash, DiskPriority::read)));
  ++loop.counter("file_chunks_vouched_total");
  if (!stored || stored->view() != hashes.view()) access.leaves().store_soon(*location, hash, hashes);
  return hashes;
}

Result<void> Shelf::confirm(const BlobId& blob, const Hash& hash) {
  if (loop.now() >= confirmed_since + kConfirmedFor) {
    confirmed = {};
    confirmed_since = loop.now();
  }
  WICK_TRY(at_location(*this, blob, hash, [&](Volumes& volumes, const Location& location) -> Result<Bytes> {
    if (confirmed.contains(location) && !shared_chunks.is_damaged(location)) {
      loop.yield();
      return Bytes();
    }
    WICK_TRY(volumes.uncache(location));
    WICK_TRY(verified(*this, WICK_TRY(volumes.read_record(location, DiskPriority::repair)), location, hash));
    confirmed.insert(location);
    return Bytes();
  }));
  return {};
}

Result<std::vector<Chunk>> Shelf::read_run(const BlobId& blob, std::span<const Hash> hashes,
                                           DiskPriority priority) {
  const ChunkStore::Access access = WICK_TRY(store.access());
  const std::vector<Indexed> lines = WICK_TRY(lines_of_run(access.index(), blob, hashes));
  std::vector<Chunk> chunks;
  for (std::span<const Indexed> left = lines; !left.empty();) {
    const std::span<const Indexed> near = left.first(count_neighbours(left));
    left = left.subspan(near.size());
    Location stretch = near.front().location;
    stretch.offset -= kRecordHeaderSize;
    stretch.size = static_cast<uint32_t>(end_of(near.back()) - stretch.offset);
    const Result<Bytes> all = access.volumes().read(stretch, priority);
    for (const Indexed& line : near) {
      if (all && priority == DiskPriority::scrub &&
          !access.volumes().is_header_of(
              all->view().substr(line.location.offset - kRecordHeaderSize - stretch.offset), line.location))
        continue;
      // A bad sector costs only its own chunk.
      const Result<Bytes> bytes = all ? all->slice(line.location.offset - stretch.offset, line.location.size)
                                      : read(blob, line.hash, priority);
      if (bytes) chunks.push_back({line.hash, *bytes});
      if (!bytes && bytes.error().code != Code::corrupt) return fail(bytes.error());
    }
  }
  if (chunks.empty()) return lacking();
  return chunks;
}

Result<void> Shelf::append(std::vector<Record> records, Lane lane, Need need) {
  const ChunkStore::Access access = WICK_TRY(store.access());
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += kRecordHeaderSize + record.chunk.bytes.size();
  const std::shared_ptr<void> room = WICK_TRY(store.take_room(bytes, need));
  Result<void> appended = access.volumes().append(
      std::move(records), lane == Lane::quick && bytes > kQuickLaneBytes ? Lane::bulk : lane);
  if (appended) refuses_until = Instant::min();
  if (!appended && appended.error().code == Code::no_space && store.space()) note_refusal(bytes);
  return appended;
}

}  // namespace wick::files
