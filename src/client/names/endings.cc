#include "client/names/endings.h"

#include <ranges>

#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"

namespace wick {

Result<HistoryBounds> each_ending(const Client& client, const Capability& directory, int64_t since,
                                  const EndingVisitor& visit, bool of_present) {
  proto::EndingsRequest request;
  request.set_since(since);
  request.set_of_present(of_present);
  HistoryBounds bounds;
  do {
    auto page = WICK_TRY(
        ask_about_snapshots(client, directory, &proto::DirectorySnapshotsStub::list_endings, request));
    bounds.whole_since = std::max(bounds.whole_since, page.whole_since());
    bounds.kinds_since =
        std::max(bounds.kinds_since, page.has_kinds_since() ? page.kinds_since() : INT64_MAX);
    if (of_present && !page.has_kinds_since()) break;
    for (proto::Endings::Ending& ending : *page.mutable_endings())
      visit(ending, WICK_TRY(listed_entry_from(std::move(*ending.mutable_entry()))));
    request.set_after(page.after());
  } while (!request.after().empty());
  return bounds;
}

Result<void> RemovedHomes::search(const Capability& directory, bool is_deep) {
  for (std::vector<Capability> next{directory}; !next.empty();) {
    const Capability parent = next.back();
    next.pop_back();
    std::map<uint64_t, Capability> children;
    const auto listed =
        each_ending(client_, parent, 0, [&](const proto::Endings::Ending& ending, Entry entry) {
          if (ending.is_event() || ending.is_narrowed() || !entry.home) return;
          const uint64_t object = entry.capability.object;
          std::vector<Removal>& known = removals_[object];
          const auto is_later = [&](const Removal& each) { return each.home.version > entry.version; };
          // Only the latest is sure to have the directory's last capability.
          if (is_deep && !entry.sealed && std::ranges::none_of(known, is_later))
            children[object] = entry.capability;
          known.push_back({{parent, std::move(entry.name), entry.version}, entry.capability, entry.sealed});
        });
    if (!listed && !spoils_one_name(listed.error())) return fail(listed.error());
    for (const auto& [object, child] : children) {
      const auto living = name_calls::describe(client_, child);
      if (living) continue;
      if (!spoils_one_name(living.error())) return fail(living.error());
      if (searched_.insert(child.wire()).second) next.push_back(child);
    }
  }
  return {};
}

// For a server of 0.5.0. That does not say which records are of moves, and would take a living directory
// back.
Result<Entry> RemovedHomes::restore_and_move(const Removal& removal, const Target& target,
                                             TreeProgress& progress) const {
  const auto living = name_calls::describe(client_, removal.capability);
  if (living) return fail(Code::exists, "the directory has another name");
  if (living.error().code != Code::not_found) return fail(living.error());
  Names names(client_);
  const Target place{removal.home.directory, {removal.home.name}};
  WICK_TRY(progress.note(names.restore(place, removal.home.version)));
  const Capability parent = WICK_TRY(name_calls::resolve_parent(client_, target));
  if (parent.same_object(place.start) && target.names.back() == removal.home.name)
    return names.lookup(target);
  return progress.note(names.rename(place, target, {.if_version = 0}));
}

Result<std::optional<Entry>> RemovedHomes::revive(uint64_t object, bool sealed, const Target& target,
                                                  TreeProgress& progress) {
  const auto found = removals_.find(object);
  if (found == removals_.end()) return std::nullopt;
  const Capability parent = WICK_TRY(name_calls::resolve_parent(client_, target));
  for (const Removal& removal : found->second | std::views::reverse) {
    if (removal.sealed != sealed) continue;
    auto revived = progress.note(put_back(client_, parent, target.names.back(), {removal.home}));
    if (!revived && revived.error().code == Code::invalid)
      revived = restore_and_move(removal, target, progress);
    if (revived) return *revived;
    if (!spoils_one_name(revived.error()) && revived.error().code != Code::cross_grant)
      return fail(revived.error());
  }
  return std::nullopt;
}

}  // namespace wick
