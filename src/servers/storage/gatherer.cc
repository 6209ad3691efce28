#include "servers/storage/gatherer.h"

namespace wick::files {
namespace {

constexpr size_t kCopyWidth = 32;
constexpr size_t kLinesSampled = 16;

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

// The least is copied if the blob goes where most of it is, or where an earlier version has gone.
Result<ShelfPointer> Gatherer::choose_home(const Parts& parts, uint64_t more, Need need) {
  for (const Part& part : parts) more += part.bytes;
  const auto fits = [&](const Part& part) { return part.shelf->takes(more - part.bytes, need); };
  const Part& best = *std::ranges::max_element(
      parts, {}, [&](const Part& part) { return std::tuple(fits(part), !part.shelf->retiring, part.bytes); });
  if (fits(best)) return best.shelf;
  for (size_t index = 0; index < std::min(kLinesSampled, best.lines.size()); ++index) {
    const std::optional<BlobId> earlier = recent_.blob_with(best.lines[index].hash);
    if (!earlier) continue;
    for (const Part& part : WICK_TRY(parts_of(*earlier))) {
      if (part.shelf->takes(more, need)) return part.shelf;
    }
  }
  if (ShelfPointer shelf = shelves_.choose(more, need)) return shelf;
  // Third copies give way only once all the disks together are nearly full.
  const bool may_fit_later = !shelves_.is_settled() ||
                             std::ranges::any_of(shelves_.all(), &Shelf::is_suspect) ||
                             is_nearly_full(WICK_TRY(shelves_.space()));
  if (best.shelf->retiring || (need != Need::upkeep && !may_fit_later))
    return fail(Code::no_space, "no single disk of a server has room for the file");
  return best.shelf;
}

// A chunk that is damaged is left behind. If it is needed, the seal fails for lack of it.
Result<void> Gatherer::copy(const Indexed& line, Shelf& from, Shelf& to, Need need) {
  const std::shared_ptr<void> turn = recent_.take_turn({line.hash});
  Result<void> there = to.confirm(line.blob, line.hash);
  if (const std::optional<BlobId> lender = recent_.blob_with(line.hash); !there && lender) {
    WICK_TRY(to.shared_chunks.borrow(line.blob, *lender, {&line.hash, 1}));
    there = to.confirm(line.blob, line.hash);
  }
  if (there || there.error().code != Code::corrupt) return there;
  const Result<Bytes> bytes = from.read_verified(line.blob, line.hash, DiskPriority::repair);
  if (!bytes) return bytes.error().code == Code::corrupt ? Result<void>() : fail(bytes.error());
  WICK_TRY(to.append({{line.blob, {line.hash, *bytes}}}, Lane::background, need));
  loop_.counter("file_bytes_gathered_total") += line.location.size;
  recent_.note({line.hash, *bytes}, line.blob);
  return {};
}

Result<ShelfPointer> Gatherer::gather(const BlobId& blob, Parts& parts, uint64_t more, Need need) {
  if (parts.empty()) return shelves_.choose_any(more, need);
  if (const Shelf& shelf = *parts.front().shelf;
      parts.size() == 1 && (shelf.takes(more, need) || (shelves_.size() == 1 && !shelf.retiring)))
    return parts.front().shelf;
  WICK_TRY(list_lines(blob, parts));
  ShelfPointer home = WICK_TRY(choose_home(parts, more, need));
  for (Part& part : parts) {
    if (part.shelf == home) continue;
    loop_.offload([&] { std::ranges::sort(part.lines, {}, &Indexed::location); });
    WICK_TRY(parallel_for(loop_, part.lines.size(), kCopyWidth,
                          [&](size_t index) { return copy(part.lines[index], *part.shelf, *home, need); }));
  }
  return home;
}

}  // namespace wick::files
