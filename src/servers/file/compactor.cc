// Nothing counts a volume's garbage as it accrues. One pass over the index finds the wasteful volumes, and a
// second, once they take no more writes, lists everything in them that must move.
#include "servers/file/compactor.h"

namespace wick::files {
namespace {

constexpr Duration kCheckEvery = 2s;
// Catches garbage that no erasure accounts for, such as chunks that were sent twice.
constexpr Duration kFullCheckEvery = 1h;
constexpr Duration kFirstCheckAfter = 30s;
constexpr size_t kMaxMovesPerRound = 1 << 18;
constexpr size_t kMoveWidth = 64;

struct Live {
  uint64_t bytes = 0;
  size_t chunks = 0;
};

using Moves = std::map<VolumeId, std::vector<Indexed>>;

Result<Moves> choose_volumes(Loop& loop, Shelf& shelf, const Shelf::Access& access) {
  const std::map<VolumeId, uint64_t> sizes = access.volumes().sizes();
  std::map<VolumeId, Live> live;
  WICK_TRY(access.index().visit_all(loop, [&](const Indexed& entry) {
    live[entry.location.volume].bytes += kRecordHeaderSize + entry.location.size;
    ++live[entry.location.volume].chunks;
  }));
  const uint64_t tolerated_share = shelf.nearly_full() ? 32 : 4;
  Moves moves;
  size_t chunks = 0;
  for (const auto& [volume, size] : sizes) {
    const bool wasteful = live[volume].bytes + size / tolerated_share < size || size == 0;
    if (access.volumes().gaps().contains(volume) ? shelf.in_doubt() : !wasteful) continue;
    if (chunks > 0 && chunks + live[volume].chunks > kMaxMovesPerRound) continue;
    chunks += live[volume].chunks;
    moves[volume];
  }
  return moves;
}

// Returns how many volumes it removed.
Result<size_t> compact_once(Loop& loop, Holdings& holdings) {
  // Held throughout, since a rebuilt index could point into the chosen volumes again.
  const Shelf::Access access = WICK_TRY(holdings.shelf().access());
  Moves moves = WICK_TRY(choose_volumes(loop, holdings.shelf(), access));
  if (moves.empty()) return 0;
  for (const auto& [volume, entries] : moves) access.volumes().close(volume);
  WICK_TRY(access.index().visit_all(loop, [&](const Indexed& entry) {
    if (const auto found = moves.find(entry.location.volume); found != moves.end())
      found->second.push_back(entry);
  }));

  std::vector<Moves::value_type*> order;
  for (auto& move : moves) order.push_back(&move);
  std::ranges::sort(order, {}, [](const auto* move) { return move->second.size(); });
  size_t removed = 0;
  for (auto* move : order) {
    std::vector<Indexed>& entries = move->second;
    std::ranges::sort(entries, {}, [](const Indexed& entry) { return entry.location.offset; });
    if (!parallel_for(loop, entries.size(), kMoveWidth,
                      [&](size_t index) { return holdings.relocate(entries[index]); })) {
      continue;
    }
    WICK_TRY(access.index().forget_volume(move->first));
    // Or a crash could bring back an index that points into the volume.
    WICK_TRY(access.index().flush());
    WICK_TRY(access.volumes().remove(move->first));
    ++loop.counter("file_volumes_compacted_total");
    ++removed;
  }
  return removed;
}

}  // namespace

void compact_volumes(Loop& loop, Holdings& holdings, const std::function<bool()>& is_whole) {
  uint64_t garbage = 0;
  Instant full_check = loop.now() + kFirstCheckAfter;
  while (true) {
    loop.sleep_for(kCheckEvery);
    if (holdings.shelf().in_doubt() && is_whole()) {
      holdings.shelf().note_whole();
      full_check = loop.now();
    }
    garbage += holdings.take_erased_bytes();
    const uint64_t worthwhile = holdings.shelf().nearly_full() ? 0 : holdings.shelf().stored() / 100;
    if (garbage <= worthwhile && loop.now() < full_check) continue;
    garbage = 0;
    const Result<size_t> removed = compact_once(loop, holdings);
    full_check = loop.now() + (removed == 0U ? kFullCheckEvery : kFirstCheckAfter);
  }
}

}  // namespace wick::files
