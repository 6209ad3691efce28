#include "mount/fuse/hard_links.h"

#include <algorithm>

#include "mount/files/footing.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

// Each name costs a lookup and a change.
constexpr uint32_t kMostChangedTogether = kMaxBatchSize;

bool is_same_file(const Entry& one, const Entry& other) {
  return one.kind == other.kind && one.serial == other.serial &&
         one.capability.same_object(other.capability) && one.size == other.size;
}

Result<uint32_t> count_at_servers(Tree& tree, const Entry& entry) {
  if (!is_counted(entry)) return stored_count(entry);
  return tree.read(
      [&](const Client& client) { return client.session.name_cache().count_links(client, entry.link_set); });
}

// The names that this mount has replaced or removed, but that the servers keep until it publishes that.
Result<uint32_t> count_covered(Tree& tree, const Entry& file) {
  const auto is_covered = [&](const Place& place) {
    return tree.outputs.hides(*place.parent, place.name) ||
           tree.inodes.unpublished(*place.parent, place.name);
  };
  uint32_t covered = 0;
  for (const Place& place : tree.inodes.lost_names().of(file.serial)) {
    if (!is_covered(place)) continue;
    const auto found = WICK_TRY(tree.read([&](const Client& client) {
      return tree.committer.lookup(client, place.parent->entry.capability, place.name);
    }));
    if (found.value && found.value->link_set == file.link_set) ++covered;
  }
  return covered;
}

}  // namespace

Result<uint32_t> count_names(Tree& tree, const Entry& entry) {
  if (tree.inodes.lost_names().of(entry.serial, 1).empty()) return count_at_servers(tree, entry);
  // A covered name may be published at any moment, and must be taken off exactly once.
  for (uint32_t covered = WICK_TRY(count_covered(tree, entry));;) {
    const uint32_t count = WICK_TRY(count_at_servers(tree, entry));
    const uint32_t before = std::exchange(covered, WICK_TRY(count_covered(tree, entry)));
    if (before == covered) return count - std::min(count, covered);
  }
}

Result<Entry> HardLinks::add(const Inode& inode, const Place& place) {
  const Place source = {inode.parent, inode.entry.name};
  const auto [first, second] =
      WICK_TRY(tree_.committer.hard_link(source.target(), inode.entry.serial, place.target()));
  if (first) show(source, *first);
  return second;
}

// None unless there are so many.
Result<std::vector<HardLinks::Name>> HardLinks::find_names(const Entry& file, uint32_t count) {
  std::vector<Name> names;
  if (count > kMostChangedTogether) return names;
  const std::vector<Place> hints = tree_.inodes.linked_names().of(file.serial);
  for (const Place& place : hints) {
    if (names.size() == count || count > hints.size()) break;
    const Result<std::optional<Entry>> found = tree_.committer.current(place.target());
    if (!found && is_silence(found.error())) return fail(found.error());
    if (!found || !*found || !place.parent->entry.capability.allows(kWrite)) continue;
    const Entry& entry = **found;
    if (entry.serial == file.serial && entry.link_set == file.link_set && entry.links == file.links &&
        !entry.sealed)
      names.push_back({place, entry});
  }
  if (names.size() != count) names.clear();
  return names;
}

// A new name gives an old one a new version. So the count is read again after the names, and those are
// amended only at the versions that were read.
Result<std::vector<HardLinks::Name>> HardLinks::find_all(const Entry& file) {
  std::vector<Name> names = WICK_TRY(find_names(file, WICK_TRY(count_at_servers(tree_, file))));
  if (names.size() != WICK_TRY(count_at_servers(tree_, file))) names.clear();
  return names;
}

// For the names that an earlier release made, each of which has a count of its own. Only the history tells
// what the lost one's was in the end.
Result<std::vector<HardLinks::Name>> HardLinks::lower_old_count(const Place& lost, uint64_t serial) {
  const std::vector<PastEntry> past = WICK_TRY(Names(tree_.client).history(lost.target()));
  if (past.empty() || past.back().entry.serial != serial) return std::vector<Name>();
  const uint32_t left = past.back().entry.links - 1;
  std::vector<Name> names = WICK_TRY(find_names(past.back().entry, left));
  WICK_TRY(amend(names, {.links = left}));
  return names;
}

// With one commit for each run of names in one directory.
Result<void> HardLinks::amend(std::span<Name> names, const NameOptions& options) {
  while (!names.empty()) {
    const InodeRef directory = names.front().place.parent;
    std::vector<NameChange> batch;
    for (const auto& [place, entry] : names) {
      if (place.parent != directory) break;
      batch.push_back({place.name, NameChange::SetAttributes{}, options});
      batch.back().options.if_version = entry.version;
    }
    const std::vector<Entry> entries = WICK_TRY(tree_.committer.change(directory->entry.capability, batch));
    if (entries.size() != batch.size()) return fail(Code::outcome_unknown, "the reply is malformed");
    for (size_t index = 0; index < entries.size(); ++index) {
      show(names[index].place, names[index].entry = entries[index]);
    }
    names = names.subspan(batch.size());
  }
  return {};
}

void HardLinks::show(const Place& place, const Entry& entry) {
  tree_.inodes.linked_names().note(place, entry);
  for (const InodeRef& inode : tree_.inodes.at_name(*place.parent, place.name)) {
    if (!is_same_file(inode->entry, entry) || inode->entry.version >= entry.version || inode->unpublished())
      continue;
    inode->entry = entry;
    tree_.kernel_cache.drop_attributes(*inode);
  }
}

Result<bool> HardLinks::set_attributes(const Inode& inode, const NameOptions& options) {
  tree_.inodes.linked_names().note({inode.parent, inode.entry.name}, inode.entry);
  std::vector<Name> names = WICK_TRY(find_all(Entry(inode.entry)));
  WICK_TRY(amend(names, options));
  return !names.empty();
}

Result<void> HardLinks::settle(const Inode& inode) {
  if (!is_counted(inode.entry) || !inode.parent || !inode.parent->entry.capability.allows(kWrite)) return {};
  const Place place = {inode.parent, inode.entry.name};
  tree_.drafts.wait_for_releases();
  for (const Instant deadline = tree_.client.deadline();;) {
    const std::optional<Entry> entry = WICK_TRY(tree_.committer.current(place.target()));
    if (!entry) return {};
    show(place, *entry);
    if (!is_counted(*entry) || WICK_TRY(count_at_servers(tree_, *entry)) > 1) return {};
    Name name = {place, *entry};
    Result<void> amended = amend({&name, 1}, {.links = 1});
    if (amended || amended.error().code != Code::version_conflict || tree_.loop.now() > deadline)
      return amended;
  }
}

// A failure leaves the name for its next writer to settle.
bool HardLinks::lost_name(const Place& from, const Entry& lost, std::span<const InodeRef> writers) {
  if (tree_.outputs.covers(from)) tree_.inodes.lost_names().note(from, lost);
  if (tree_.inodes.linked_names().of(lost.serial, 2).size() < 2 || tree_.outputs.covers(from)) return false;
  const auto settle_others = [&]() -> Result<std::vector<Name>> {
    if (!is_counted(lost)) return lower_old_count(from, lost.serial);
    if (WICK_TRY(count_at_servers(tree_, lost)) != 1) return std::vector<Name>();
    std::vector<Name> last = WICK_TRY(find_all(lost));
    if (last.size() == 1) WICK_TRY(amend(last, {.links = 1}));
    return last;
  };
  const Result<std::vector<Name>> left = settle_others();
  if (!left || left->size() != 1 || writers.empty()) return false;
  const auto& [place, survivor] = left->front();
  for (const InodeRef& other : tree_.inodes.at_name(*place.parent, place.name)) other->superseded = true;
  tree_.index.will_change(*place.parent, place.name);
  for (const InodeRef& inode : writers) {
    if (has_bytes_of(survivor, inode->entry)) {
      // Its directory knows it by its old name until the move.
      if (!inode->unpublished()) {
        std::string old_name = inode->entry.name;
        inode->entry = survivor;
        inode->entry.name = std::move(old_name);
      }
      inode->entry.version = survivor.version;
    }
    tree_.inodes.move(*inode, place.parent, place.name);
    tree_.drafts.moved(*inode);
  }
  return true;
}

}  // namespace wick::mount
