#include "servers/storage/drainer.h"

namespace wick::files {
namespace {

constexpr Duration kLeastRest = 500ms;
constexpr Duration kLongestRest = 1min;
constexpr int kRestFactor = 10;
constexpr size_t kBlobsInARound = 1 << 19;
constexpr size_t kMoveWidth = 16;

// A blob is placed by its full chunk with the lowest hash. The versions of a file mostly share that one, so
// they move together and can share their chunks again.
Result<std::vector<BlobId>> in_volume_order(Shelf& shelf) {
  std::map<BlobId, Location> places;
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  WICK_TRY(access.index().visit_all(shelf.loop, [&](const Indexed& line) {
    if (places.size() == kBlobsInARound && !places.contains(line.blob)) return;
    if (Location& place = places[line.blob]; place.size < kChunkSize) place = line.location;
  }));
  std::vector<BlobId> blobs;
  shelf.loop.offload([&] {
    std::multimap<Location, BlobId> by_place;
    for (const auto& [blob, place] : std::exchange(places, {})) by_place.emplace(place, blob);
    for (const auto& [place, blob] : by_place) blobs.push_back(blob);
  });
  return blobs;
}

// Returns whether it moved anything.
Result<bool> drain_once(Holdings& holdings, Repairer& repairer, Shelf& shelf) {
  const std::vector<BlobId> blobs = WICK_TRY(in_volume_order(shelf));
  bool moved_any = false;
  WICK_TRY(parallel_for(shelf.loop, blobs.size(), kMoveWidth, [&](size_t index) -> Result<void> {
    if (!shelf.retiring || shelf.store.is_closed()) return fail(Code::busy);
    const Result<void> moved = holdings.rehouse(blobs[index]);
    moved_any |= moved.has_value();
    if (!moved && moved.error().code == Code::corrupt) repairer.report(blobs[index]);
    shelf.loop.yield();
    return {};
  }));
  return moved_any;
}

}  // namespace

void drain_retiring_disks(Holdings& holdings, Repairer& repairer) {
  holdings.shelves().attend_each([&](Shelf& shelf) {
    for (Duration rest = kLeastRest; shelf.store.rest(rest);) {
      const Instant started = shelf.loop.now();
      const bool moved = shelf.retiring && drain_once(holdings, repairer, shelf).value_or(false);
      rest = moved ? kLeastRest
                   : std::clamp(kRestFactor * (shelf.loop.now() - started), kLeastRest, kLongestRest);
    }
  });
}

}  // namespace wick::files
