#include "servers/storage/leaf_files.h"

#include <sodium.h>

#include "client/files/leaf_hashes.h"
#include "platform/encoding.h"

namespace wick::files {
namespace {

constexpr size_t kMaxOpenFiles = 128;
// Each keeps its chunk's bytes in memory.
constexpr size_t kMostWaiting = 128;
constexpr size_t kStoredTogether = 16;
constexpr size_t kStorers = 2;

const Location& place_of(const LeafFiles::Placed& placed) { return placed.location; }

}  // namespace

std::string leaf_file_name(VolumeId volume) {
  return std::string(kLeafFolder) + "/" + to_hex(big_endian(volume));
}

std::optional<uint64_t> leaf_slot_of(const Location& location) {
  if (location.size != kChunkSize) return std::nullopt;
  return location.offset / kChunkSize * kLeafSlotSize;
}

std::string LeafSeal::slot_for(const Hash& chunk, std::string_view hashes) const {
  std::string slot = std::string(hashes).append(view_of(chunk));
  std::array<uint8_t, crypto_shorthash_BYTES> sum{};
  crypto_shorthash(sum.data(), as_octets(slot).data(), slot.size(), key_.data());
  slot.resize(hashes.size());
  return slot.append(view_of(sum));
}

std::optional<Bytes> LeafSeal::open(const Hash& chunk, const Bytes& slot) const {
  const std::string_view hashes = slot.view().substr(0, kLeafHashesSize);
  if (slot.size() != kLeafSlotSize || slot_for(chunk, hashes) != slot.view()) return std::nullopt;
  return Bytes(std::string(hashes));
}

LeafFiles::LeafFiles(Loop& loop, Disk& disk, const ClusterKeys& keys, const Volumes& volumes,
                     std::function<bool(uint64_t)> has_room)
    : loop_(loop),
      disk_(disk),
      seal_(keys),
      volumes_(volumes),
      has_room_(std::move(has_room)),
      storing_(loop),
      writing_(loop) {}

void LeafFiles::tidy() {
  open_.clear();
  for (const std::string& name : disk_.list(kLeafFolder).value_or(std::vector<std::string>())) {
    const std::optional<VolumeId> volume = volume_id(name);
    if (!volume) continue;
    if (volumes_.sizes().contains(*volume)) {
      existing_.insert(*volume);
    } else {
      existing_.erase(*volume);
      std::ignore = disk_.remove(leaf_file_name(*volume));
      open_.erase(*volume);
    }
  }
}

void LeafFiles::close() {
  waiting_.clear();
  storing_.join();
  writing_.join();
  open_.clear();
}

std::shared_ptr<DiskFile> LeafFiles::file_of(VolumeId volume, Use use) {
  if (const auto found = open_.find(volume); found != open_.end()) return found->second;
  if (!volumes_.sizes().contains(volume) || (use == Use::read && !existing_.contains(volume))) return nullptr;
  std::shared_ptr<DiskFile> file = disk_.open_file(leaf_file_name(volume)).value_or(nullptr);
  if (file == nullptr) return nullptr;
  existing_.insert(volume);
  if (open_.size() >= kMaxOpenFiles) {
    // Ids are random, so closing a neighbour is as good as closing one at random.
    const auto next = open_.upper_bound(volume);
    open_.erase(next == open_.end() ? open_.begin() : next);
  }
  return open_.try_emplace(volume, std::move(file)).first->second;
}

Bytes LeafFiles::read(VolumeId volume, uint64_t offset, size_t size, DiskPriority priority) {
  const std::shared_ptr<DiskFile> file = file_of(volume, Use::read);
  return file ? file->read(offset, size, priority).value_or(Bytes()) : Bytes();
}

void LeafFiles::write(VolumeId volume, uint64_t offset, std::string slots) {
  const size_t size = slots.size();
  const std::shared_ptr<DiskFile> file = file_of(volume, Use::write);
  if (file && file->write(offset, std::array{Bytes(std::move(slots))}, false, DiskPriority::repair))
    loop_.counter("file_leaf_hashes_stored_total") += static_cast<int64_t>(size / kLeafSlotSize);
}

std::optional<Bytes> LeafFiles::find(const Location& location, const Hash& chunk) {
  const std::optional<uint64_t> slot = leaf_slot_of(location);
  if (!slot) return std::nullopt;
  const size_t size = slots_in_a_read_ * kLeafSlotSize;
  const Bytes slots = read(location.volume, *slot - *slot % size, size, DiskPriority::read);
  return seal_.open(chunk, slots.slice(*slot % size, kLeafSlotSize));
}

void LeafFiles::store_soon(const Location& location, const Hash& chunk, const Bytes& hashes) {
  const std::optional<uint64_t> slot = leaf_slot_of(location);
  if (!slot || writing_.size() >= kMostWaiting) return;
  writing_.spawn([=, this] {
    if (has_room_(kLeafSlotSize)) write(location.volume, *slot, seal_.slot_for(chunk, hashes.view()));
  });
}

void LeafFiles::store_missing(std::vector<Placed> chunks) {
  std::erase_if(chunks, [](const Placed& placed) { return !leaf_slot_of(placed.location); });
  std::ranges::sort(chunks, {}, place_of);
  std::vector<Placed> missing;
  for (auto first = chunks.begin(); first != chunks.end();) {
    const VolumeId volume = first->location.volume;
    const auto end = std::find_if(first, chunks.end(),
                                  [&](const Placed& placed) { return placed.location.volume != volume; });
    const uint64_t start = *leaf_slot_of(first->location);
    const Bytes slots =
        read(volume, start, *leaf_slot_of((end - 1)->location) + kLeafSlotSize - start, DiskPriority::repair);
    for (; first != end; ++first) {
      if (!seal_.open(first->chunk.hash, slots.slice(*leaf_slot_of(first->location) - start, kLeafSlotSize)))
        missing.push_back(*first);
    }
  }
  store_all(std::move(missing));
}

void LeafFiles::store_all(std::vector<Placed> chunks) {
  if (chunks.empty() || !has_room_(chunks.size() * kLeafSlotSize)) return;
  std::ranges::sort(chunks, {}, place_of);
  // Neighbouring slots share a write.
  struct Run {
    VolumeId volume;
    uint64_t offset;
    std::string slots;
  };
  std::vector<Run> runs;
  loop_.offload([&] {
    for (const auto& [location, chunk] : chunks) {
      const uint64_t slot = *leaf_slot_of(location);
      if (runs.empty() || runs.back().volume != location.volume ||
          runs.back().offset + runs.back().slots.size() != slot)
        runs.push_back({location.volume, slot, {}});
      runs.back().slots += seal_.slot_for(chunk.hash, leaf_hashes_of(chunk.bytes).view());
    }
  });
  for (Run& run : runs) write(run.volume, run.offset, std::move(run.slots));
}

void LeafFiles::store_soon(std::span<const Record> records) {
  for (const Record& record : records) {
    if (leaf_slot_of(record.location) && waiting_.size() < kMostWaiting)
      waiting_.push_back({record.location, record.chunk});
  }
  if (waiting_.size() <= storing_.size() * kStoredTogether || storing_.size() == kStorers) return;
  storing_.spawn([this] {
    while (!waiting_.empty()) {
      const auto end = waiting_.begin() + static_cast<ptrdiff_t>(std::min(waiting_.size(), kStoredTogether));
      std::vector<Placed> chunks(waiting_.begin(), end);
      waiting_.erase(waiting_.begin(), end);
      store_all(std::move(chunks));
    }
  });
}

}  // namespace wick::files
