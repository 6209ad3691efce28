// Nothing counts a volume's garbage as it accrues. One pass over the index finds the wasteful volumes, and a
// second, once they take no more writes, lists everything in them that must move.
#include "servers/storage/compactor.h"

#include <ranges>

namespace wick::files {
namespace {

constexpr Duration kCheckEvery = 2s;
// Catches garbage that no erasure accounts for, such as chunks that were sent twice.
constexpr Duration kFullCheckEvery = 1h;
constexpr Duration kFirstCheckAfter = 10s;
constexpr Duration kCheckAgainAfter = 30s;
constexpr size_t kMaxMovesPerRound = 1 << 18;
constexpr size_t kMoveWidth = 64;

struct Live {
  uint64_t bytes = 0;
  size_t chunks = 0;
};

using Moves = std::map<VolumeId, std::deque<Indexed>>;

Result<Moves> choose_volumes(Loop& loop, const Shelf& shelf, const ChunkStore::Access& access) {
  const std::map<VolumeId, uint64_t> sizes = access.volumes().sizes();
  std::map<VolumeId, Live> live;
  ChunkSet counted;
  WICK_TRY(access.index().visit_all(loop, [&](const Indexed& entry) {
    Live& volume = live[entry.location.volume];
    ++volume.chunks;
    if (counted.contains(entry.location)) return;
    counted.insert(entry.location);
    volume.bytes += kRecordHeaderSize + entry.location.size;
    // A record that begins a write stands for that write's padding, which compaction would only make again.
    if (entry.location.offset % kSectorSize == kRecordHeaderSize) volume.bytes += kSectorSize;
  }));
  const uint64_t tolerated_share = shelf.store.nearly_full() || loop.now() < shelf.wanted_until ? 32 : 4;
  Moves moves;
  size_t chunks = 0;
  for (const auto& [volume, size] : sizes) {
    const bool wasteful = live[volume].bytes + size / tolerated_share < size || size == 0;
    if (!wasteful && !access.volumes().gaps().contains(volume)) continue;
    if (chunks > 0 && chunks + live[volume].chunks > kMaxMovesPerRound) continue;
    chunks += live[volume].chunks;
    moves[volume];
  }
  return moves;
}

// Returns how many volumes it removed.
Result<size_t> compact_once(Loop& loop, Holdings& holdings, Shelf& shelf) {
  // Held throughout, since a rebuilt index could point into the chosen volumes again.
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  if (!shelf.shared_chunks.recovered()) return fail(Code::unavailable);
  // A blob whose root lies in a gap may need chunks in any volume, although no line lists them.
  if (shelf.store.in_doubt()) return 0;
  Moves moves = WICK_TRY(choose_volumes(loop, shelf, access));
  if (moves.empty()) return 0;
  const auto chosen = moves | std::views::keys;
  const std::shared_ptr<void> withheld = shelf.shared_chunks.withhold({chosen.begin(), chosen.end()});
  for (const VolumeId volume : chosen) access.volumes().close(volume);
  WICK_TRY(access.index().visit_all(loop, [&](const Indexed& entry) {
    if (const auto found = moves.find(entry.location.volume); found != moves.end())
      found->second.push_back(entry);
  }));

  std::vector<Moves::value_type*> order;
  for (auto& move : moves) order.push_back(&move);
  std::ranges::sort(order, {}, [](const auto* move) { return move->second.size(); });
  size_t removed = 0;
  for (auto* move : order) {
    std::vector<std::vector<Indexed>> chunks;  // The lines of each, in the volume's order.
    loop.offload([&] {
      std::ranges::sort(move->second, {}, [](const Indexed& entry) { return entry.location.offset; });
      for (const Indexed& entry : std::exchange(move->second, {})) {
        if (chunks.empty() || chunks.back().front().location != entry.location) chunks.emplace_back();
        chunks.back().push_back(entry);
      }
    });
    if (!parallel_for(loop, chunks.size(), kMoveWidth,
                      [&](size_t index) { return holdings.relocate(shelf, chunks[index]); })) {
      continue;
    }
    WICK_TRY(access.index().forget_volume(move->first));
    // Without this flush, a crash could bring back an index that points into the removed volume.
    WICK_TRY(access.index().flush());
    WICK_TRY(access.volumes().remove(move->first));
    ++loop.counter("file_volumes_compacted_total");
    ++removed;
  }
  if (removed > 0) access.leaves().tidy();
  return removed;
}

}  // namespace

Compactor::Compactor(Loop& loop, Holdings& holdings, std::function<bool()> is_whole)
    : loop_(loop), holdings_(holdings), is_whole_(std::move(is_whole)) {
  threads_.spawn([this] { holdings_.shelves().attend_each([this](Shelf& shelf) { attend(shelf); }); });
}

Result<size_t> Compactor::compact(Shelf& shelf) {
  if (shelf.retiring && !WICK_TRY(WICK_TRY(shelf.store.access()).index().is_empty())) return 0;
  const Semaphore::Held turn = shelf.compaction.acquire();
  const size_t removed = WICK_TRY(compact_once(loop_, holdings_, shelf));
  WICK_TRY(shelf.store.space());
  return removed;
}

Result<size_t> Compactor::compact() {
  const std::vector<ShelfPointer> shelves = WICK_TRY(holdings_.shelves().open());
  size_t removed = 0;
  WICK_TRY(parallel_for(loop_, shelves.size(), shelves.size(), [&](size_t index) -> Result<void> {
    removed += WICK_TRY(compact(*shelves[index]));
    return {};
  }));
  return removed;
}

void Compactor::attend(Shelf& shelf) {
  ChunkStore& chunk_store = shelf.store;
  uint64_t garbage = 0;
  Instant full_check = loop_.now() + kFirstCheckAfter;
  while (chunk_store.rest(kCheckEvery)) {
    if (chunk_store.in_doubt() && is_whole_()) {
      chunk_store.note_whole();
      full_check = loop_.now();
    }
    garbage += std::exchange(shelf.erased_bytes, 0);
    const uint64_t worthwhile = chunk_store.nearly_full() ? 0 : chunk_store.stored() / 100;
    if (garbage <= worthwhile && loop_.now() < full_check && !shelf.retiring) continue;
    garbage = 0;
    const Result<size_t> removed = compact(shelf);
    full_check = loop_.now() + (removed == 0U ? kFullCheckEvery : kCheckAgainAfter);
  }
}

}  // namespace wick::files
