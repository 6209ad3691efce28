#include "servers/storage/gatherer.h"

#include "client/files/staging.h"

namespace wick::files {
namespace {

constexpr size_t kCopyWidth = 32;
constexpr size_t kLinesPerTurn = 256;
// A writer that waits for room asks again much sooner.
constexpr Duration kWishLasts = 10s;

// Chunks are shared only within a shelf, so each shelf's are remembered apart.
Hash key_on(const Shelf& shelf, Hash hash) {
  for (size_t byte = 0; byte < sizeof shelf.number; ++byte)
    hash[byte] ^= static_cast<uint8_t>(shelf.number >> 8 * byte);
  return hash;
}

}  // namespace

Result<Parts> Gatherer::parts_of(const BlobId& blob) {
  Parts parts;
  for (ShelfPointer& shelf : WICK_TRY(shelves_.open())) {
    ChunkStore::Access access = WICK_TRY(shelf->store.access());
    const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob));
    if (seal || WICK_TRY(access.index().is_unchecked(blob)))
      parts.push_back({std::move(shelf), std::move(access), seal});
  }
  return parts;
}

Result<void> Gatherer::list_lines(const BlobId& blob, Parts& parts) {
  for (Part& part : parts) {
    if (!part.shelf->shared_chunks.recovered()) return still_reading();
    WICK_TRY(part.access.index().visit_chunks(loop_, blob, [&](const Indexed& line) {
      part.lines.push_back(line);
      part.bytes += kRecordHeaderSize + line.location.size;
    }));
  }
  return {};
}

void Gatherer::visit_moving(const Parts& parts, const Shelf& home,
                            const std::function<void(const Indexed&)>& visit) {
  size_t seen = 0;
  for (const Part& part : parts) {
    if (part.shelf.get() == &home) continue;
    for (const Indexed& line : part.lines) {
      visit(line);
      if (++seen % kLinesPerTurn == 0) loop_.yield();
    }
  }
}

// What another version of the file has taken to a shelf costs nothing there.
Gatherer::Costs Gatherer::costs_of(const Parts& parts, uint64_t more) {
  Costs costs;
  for (const ShelfPointer& shelf : shelves_.all()) {
    if (shelf->retiring) continue;
    uint64_t cost = more;
    visit_moving(parts, *shelf, [&](const Indexed& line) {
      if (recent_.blob_with(key_on(*shelf, line.hash)).value_or(line.blob) == line.blob)
        cost += kRecordHeaderSize + line.location.size;
    });
    costs.emplace_back(shelf, cost);
  }
  return costs;
}

// Returns whether third copies may yet give way.
bool Gatherer::ask_for_room(const BlobId& blob, const Costs& costs, uint64_t size) {
  bool may_come = false;
  for (const auto& [shelf, cost] : costs) {
    if (shelf->store.capacity() <= size || !shelf->offers_room()) continue;
    shelf->wanted_room = cost;
    shelf->wanted_by = blob;
    shelf->wanted_until = loop_.now() + kWishLasts;
    may_come |= shelf->store.is_making_room();
  }
  return may_come;
}

Result<ShelfPointer> Gatherer::choose_home(const BlobId& blob, const Parts& parts, uint64_t more, Need need) {
  const Costs costs = costs_of(parts, more);
  for (const Part& part : parts) more += part.bytes;
  const auto drawbacks = [&](const auto& cost) {
    return std::pair(!cost.first->takes(cost.second, need), cost.second);
  };
  if (const auto best = std::ranges::min_element(costs, {}, drawbacks);
      best != costs.end() && best->second < more && best->first->takes(best->second, need))
    return best->first;
  const Part& most = *std::ranges::max_element(
      parts, {}, [](const Part& part) { return std::tuple(!part.shelf->retiring, part.bytes); });
  if (most.shelf->takes(more, need)) return most.shelf;
  if (ShelfPointer shelf = shelves_.choose(more, need)) return shelf;
  if (most.shelf->retiring) return fits_no_disk();
  if (need == Need::upkeep) return most.shelf;
  // A disk that is opening or slow may take it in a moment.
  const auto may_soon = [&](const auto& cost) {
    return !cost.first->store.is_open() ||
           (cost.first->is_suspect() && cost.first->store.room(need) > cost.second);
  };
  if (std::ranges::any_of(costs, may_soon) || (parts.size() == 1 && most.shelf->refuses_writes()))
    return most.shelf;
  if (need == Need::ordinary && ask_for_room(blob, costs, more))
    return fail(Code::unavailable, std::string(kMakingRoom));
  return fits_no_disk();
}

// A chunk that is damaged is left behind. If it is needed, the seal fails for lack of it.
Result<void> Gatherer::copy(const Indexed& line, Shelf& from, Shelf& to, Need need) {
  const std::shared_ptr<void> turn = recent_.take_turn({line.hash});
  Result<void> there = to.confirm(line.blob, line.hash);
  if (const std::optional<BlobId> lender = recent_.blob_with(key_on(to, line.hash));
      !there && lender && lender != line.blob) {
    WICK_TRY(to.shared_chunks.borrow(line.blob, *lender, {&line.hash, 1}));
    there = to.confirm(line.blob, line.hash);
  }
  if (there || there.error().code != Code::corrupt) return there;
  const Result<Bytes> bytes = from.read_verified(line.blob, line.hash, DiskPriority::repair);
  if (!bytes) return bytes.error().code == Code::corrupt ? Result<void>() : fail(bytes.error());
  WICK_TRY(to.append({{line.blob, {line.hash, *bytes}}}, Lane::background, need));
  loop_.counter("file_bytes_gathered_total") += line.location.size;
  recent_.note(key_on(to, line.hash), line.location.size, line.blob);
  return {};
}

Result<ShelfPointer> Gatherer::gather(const BlobId& blob, Parts& parts, uint64_t more, Need need) {
  if (need == Need::ordinary && shelves_.is_settled() && shelves_.largest_capacity() > 0 &&
      more > shelves_.largest_capacity())
    return fits_no_disk();
  if (parts.empty()) return shelves_.choose_any(more, need);
  if (const Shelf& shelf = *parts.front().shelf;
      parts.size() == 1 && (shelf.takes(more, need) || (shelves_.size() == 1 && !shelf.retiring)))
    return parts.front().shelf;
  WICK_TRY(list_lines(blob, parts));
  ShelfPointer home;
  {
    // The versions of a file move at the same time, so each must know where the others are going.
    const Semaphore::Held turn = choosing_.acquire();
    home = WICK_TRY(choose_home(blob, parts, more, need));
    for (const ShelfPointer& shelf : shelves_.all()) {
      if (shelf->wanted_by == blob) shelf->wanted_until = Instant::min();
    }
    visit_moving(parts, *home, [&](const Indexed& line) {
      if (const Hash key = key_on(*home, line.hash); !recent_.blob_with(key))
        recent_.note(key, line.location.size, blob);
    });
  }
  for (Part& part : parts) {
    if (part.shelf == home) continue;
    loop_.offload([&] { std::ranges::sort(part.lines, {}, &Indexed::location); });
    const Result<void> copied = parallel_for(loop_, part.lines.size(), kCopyWidth, [&](size_t index) {
      return copy(part.lines[index], *part.shelf, *home, need);
    });
    if (copied) continue;
    visit_moving(parts, *home, [&](const Indexed& line) { recent_.forget(key_on(*home, line.hash)); });
    return fail(copied.error());
  }
  return home;
}

}  // namespace wick::files
