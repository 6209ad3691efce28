// Fetching small files before they are asked for. Each round trip spent on a file earns as many bytes as
// could have been handled in that time, so a wrong guess at most doubles the cost.
#include <algorithm>
#include <bit>

#include "client/files/file_cache.h"
#include "client/leases/permits.h"
#include "client/names/leased_names.h"

namespace wick {
namespace {

constexpr Duration kTimeForAKilobyte = 1us;
constexpr uint64_t kSmallFile = 256 << 10;
// What fetching a file costs beyond its contents, in bytes.
constexpr uint64_t kCostOfAFile = 4096;
constexpr uint64_t kMostPrefetched = 16 << 20;
// The files of directories that have not been read from are prefetched only if a round trip takes this long.
constexpr Duration kDearRoundTrip = 1ms;
constexpr size_t kMostNeighbours = 128;

struct SmallFiles {
  CachedDirectory* directory = nullptr;
  std::vector<File> files;
  uint64_t cost = 0;
};

// Nothing if they cost more than the budget, or have been fetched already.
std::optional<SmallFiles> small_files(CachedDirectory* directory, uint64_t budget) {
  if (directory == nullptr || !directory->whole() || directory->files_prefetched) return std::nullopt;
  SmallFiles found = {directory};
  directory->each_entry({}, [&](const Entry& entry) {
    if (entry.kind == EntryKind::file && entry.size <= kSmallFile && entry.capability.allows(kRead)) {
      found.files.push_back(entry.file());
      found.cost += entry.size + kCostOfAFile;
    }
    return found.cost <= budget;
  });
  if (found.cost > budget) return std::nullopt;
  return found;
}

void fetch_all(const Client& client, const SmallFiles& small) {
  small.directory->files_prefetched = true;
  Files(client).prefetch(small.files);
}

}  // namespace

// The bytes are kept under their own hash, so wrong ones would never be found.
void LeasedNames::keep_outputs(GroupId group, proto::FetchReply& reply) {
  for (proto::FetchReply::Output& output : *reply.mutable_outputs()) {
    const Result<Capability> file = Capability::from_wire(output.capability());
    const Bytes bytes(std::move(*output.mutable_bytes()));
    if (!file || group_of(file->object) != group || bytes.empty() || bytes.size() > files::kMaxCarriedSize)
      continue;
    session_.file_cache().chunks.put({file->object, bytes.size(), files::sha256(bytes.view()), {}}, bytes);
    if (leases_.still_current(group, reply.grant(), file->object)) session_.permits().remember(*file);
  }
}

void LeasedNames::note_read(const Client& client, const Capability& directory, const Capability& parent) {
  CachedDirectory* cached = directories_.find(directory);
  // The sizes are added up only when the count of reads is a power of two, so that this costs little however
  // many files are read.
  if (cached == nullptr || !std::has_single_bit(++cached->files_read)) return;
  const uint64_t earned = std::max(round_trip_, kLeastRoundTrip) / kTimeForAKilobyte << 10;
  const bool first = cached->files_read == 1;
  if (const auto own = small_files(cached, std::min(cached->files_read * earned, kMostPrefetched))) {
    fetch_all(client, *own);
  }
  if (first && round_trip_ >= kDearRoundTrip) {
    prefetch_neighbours(client, {{directory, parent}}, std::min(earned, kMostPrefetched) / 2);
  }
}

// Takes the smallest directories first, since a miss in any of them costs the same.
void LeasedNames::prefetch_neighbours(const Client& client, std::span<const Capability> parents,
                                      uint64_t budget) {
  std::vector<SmallFiles> neighbours;
  size_t seen = 0;
  for (const Capability& parent : parents) {
    const CachedDirectory* cached = directories_.find(parent);
    if (cached == nullptr) continue;
    cached->each_entry({}, [&](const Entry& entry) {
      if (entry.kind != EntryKind::directory) return true;
      if (auto small = small_files(directories_.find(entry.capability), budget))
        neighbours.push_back(*std::move(small));
      return ++seen < kMostNeighbours;
    });
  }
  std::ranges::sort(neighbours, {}, &SmallFiles::cost);
  for (const SmallFiles& neighbour : neighbours) {
    if (neighbour.cost > budget) return;
    budget -= neighbour.cost;
    fetch_all(client, neighbour);
  }
}

}  // namespace wick
