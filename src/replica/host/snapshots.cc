#include "replica/host/snapshots.h"

#include <xxhash.h>

#include <vector>

#include "platform/encoding.h"
#include "replica/host/group_state.h"

namespace wick::replica {
namespace {

// Between busy servers each part waits a turn of both loops, so parts grow for as long as they come quickly.
// The largest holds up a loop for a few milliseconds.
constexpr size_t kLeastPartBytes = 128 << 10;
constexpr size_t kMostPartBytes = 1 << 20;
constexpr Duration kQuickPart = 100ms;
constexpr size_t kMostOpen = 4 * kMostGroups;
constexpr Duration kIdleTime = kSnapshotPartTime;

// Reads the part at `cursor`, whose keys are without their prefix.
SnapshotPart read_part(SharedStore& store, const std::string& prefix, const SnapshotCursor& cursor,
                       StoreReader& snapshot) {
  SnapshotPart part;
  SnapshotCursor& next = *part.mutable_next() = cursor;
  const size_t wanted = std::clamp<size_t>(cursor.bytes(), kLeastPartBytes, kMostPartBytes);
  size_t bytes = 0;
  const auto add = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix.size());
    part.add_keys(key.data(), key.size());
    part.add_values(value.data(), value.size());
    next.set_count(next.count() + 1);
    for (const std::string_view field : {key, value}) {
      next.set_digest(XXH3_64bits_withSeed(field.data(), field.size(), next.digest()));
    }
    bytes += key.size() + value.size();
    return bytes < wanted;
  };
  store.scan_from(snapshot, prefix + cursor.from(), prefix_end(prefix), add);
  part.set_last(bytes < wanted);
  if (!part.last()) next.set_from(*part.keys().rbegin() + '\0');
  return part;
}

Result<void> verify(Loop& loop, SharedStore& store, const std::string& prefix,
                    const SnapshotCursor& expected) {
  const std::unique_ptr<StoreReader> stored = store.snapshot();
  SnapshotPart part;
  part.mutable_next()->set_bytes(kMostPartBytes);
  while (!(part = read_part(store, prefix, part.next(), *stored)).last()) loop.yield();
  if (part.next().count() == expected.count() && part.next().digest() == expected.digest()) return {};
  return fail(Code::corrupt, "the copy differs from its source");
}

void erase_range(Loop& loop, SharedStore& store, std::string begin, const std::string& end) {
  constexpr size_t kKeysAtOnce = 1024;
  while (true) {
    std::vector<StoreChange> changes;
    store.scan(begin, end, [&](std::string_view key, std::string_view /*value*/) {
      changes.push_back({std::string(key), std::nullopt});
      return changes.size() < kKeysAtOnce;
    });
    if (changes.empty()) return;
    begin = changes.back().key + '\0';
    store.write(std::move(changes));
    loop.yield();
  }
}

}  // namespace

Result<SnapshotPart> SnapshotSource::read(const SnapshotCursor& cursor) {
  const auto group = static_cast<GroupId>(cursor.group());
  if (!open_.contains(cursor.snapshot())) {
    if (!cursor.from().empty()) return fail(Code::not_found, "the snapshot has been closed");
    if (open_.size() >= kMostOpen) return fail(Code::busy);
    std::unique_ptr<StoreReader> reader = store_.snapshot();
    open_.try_emplace(cursor.snapshot(), std::move(reader));
  }
  Open& open = open_.at(cursor.snapshot());
  open.used = loop_.now();
  const std::shared_ptr<StoreReader> reader = open.reader;
  const Applied applied = read_applied(store_, group, reader.get());
  SnapshotPart part = read_part(store_, state_prefix(group, applied.generation()), cursor, *reader);
  *part.mutable_applied() = applied;
  if (part.last()) open_.erase(cursor.snapshot());
  return part;
}

void SnapshotSource::close_idle() {
  std::erase_if(open_, [&](const auto& each) { return each.second.used + kIdleTime < loop_.now(); });
}

Result<SnapshotPart> copy_snapshot(Loop& loop, SharedStore& store, Peers& peers, ServerId source,
                                   GroupId group, uint32_t generation, Position committed,
                                   const std::function<bool()>& is_needless, LogSpool& spool) {
  const std::string prefix = state_prefix(group, generation);
  SnapshotPart part;
  part.mutable_next()->set_group(group);
  part.mutable_next()->set_snapshot(loop.random_below(UINT64_MAX));
  part.mutable_next()->set_committed_term(committed.term);
  part.mutable_next()->set_committed_index(committed.index);
  while (!part.last()) {
    if (is_needless()) return fail(Code::exists, "the log got there first");
    const Instant asked = loop.now();
    part = WICK_TRY(peers.read_snapshot(source, part.next()));
    const size_t size = std::max<size_t>(part.next().bytes(), kLeastPartBytes);
    part.mutable_next()->set_bytes(
        std::min(loop.now() < asked + kQuickPart ? 2 * size : size / 2, kMostPartBytes));
    if (part.applied().format() == 0 || part.applied().format() > kStoreFormat ||
        part.keys_size() != part.values_size()) {
      return fail(Code::invalid, "the source has no state that this release can read");
    }
    spool.follow(part.applied());
    std::vector<StoreChange> changes;
    changes.reserve(part.keys_size());
    for (int i = 0; i < part.keys_size(); ++i)
      changes.push_back({prefix + part.keys(i), std::move(*part.mutable_values(i))});
    store.write(std::move(changes));
  }
  WICK_TRY(verify(loop, store, prefix, part.next()));
  part.mutable_applied()->set_generation(generation);
  return part;
}

void sweep(Loop& loop, SharedStore& store, GroupId group, uint32_t generation) {
  const std::string kept = state_prefix(group, generation);
  erase_range(loop, store, group_prefix(group), kept);
  erase_range(loop, store, prefix_end(kept), prefix_end(group_prefix(group)));
}

}  // namespace wick::replica
