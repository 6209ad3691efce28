#include "servers/directory/leased_read.h"

#include <algorithm>

#include "replica/leases/lease_table.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr size_t kPageBytes = 1 << 20;
// What a lookup costs, in entries.
constexpr size_t kCostOfALookup = 4;
constexpr size_t kKeptEntriesForTheCostOfOne = 16;
// The asker may want only the attributes.
constexpr size_t kMostFreshBytes = 64 << 10;
constexpr size_t kMostFreshNames = 64;
constexpr int kMostHidden = 1024;

proto::FetchedDirectory head_of(const LeasedRead::Opened& directory) {
  proto::FetchedDirectory head;
  head.set_capability(directory.capability.wire());
  head.set_modified(directory.record.modified());
  return head;
}

}  // namespace

Result<LeasedRead::Opened> LeasedRead::open(const Capability& capability) {
  cost_ += kCostOfALookup;
  stored::Directory record = WICK_TRY(open_directory(view_, names_, capability));
  WICK_TRY(require_rights(capability, kRead));
  return Opened{capability, std::move(record)};
}

bool LeasedRead::is_claimed(const Opened& directory) const {
  return names_.claims().hides(directory.capability.object, {});
}

bool LeasedRead::is_hot(const Opened& directory) const {
  return names_.group().leases().too_hot(directory.capability.object);
}

bool LeasedRead::is_busy(const Opened& directory) const {
  return names_.claims().on_directory(directory.capability.object) == nullptr &&
         (is_hot(directory) || is_claimed(directory));
}

bool LeasedRead::is_settled(const Opened& directory, std::string_view name) const {
  return !is_held(directory.record, name) && !names_.claims().hides(directory.capability.object, name);
}

Result<const Listing*> LeasedRead::page(const Opened& directory, const std::string& after, size_t limit) {
  const auto& [capability, record] = directory;
  limit = std::min(limit, kMostEntries);
  view_.observe({capability.object});
  const auto viewer = std::to_underlying(viewer_.kind());
  if (const Listing* kept = names_.listings().find(capability, after, limit, viewer)) {
    cost_ += kept->count / kKeptEntriesForTheCostOfOne;
    return kept;
  }
  Listing listing;
  proto::FetchedDirectory one;
  bool has_grants = true;
  const auto add = [&](std::string_view name, const stored::Entry& entry) {
    one.Clear();
    has_grants &= viewer_.show(capability, record, name, entry, *one.add_entries());
    one.AppendToString(&listing.entries);
    if (kind_of(entry) == EntryKind::directory && entry.home() && group_of(entry.object()) == names_.id()) {
      listing.subdirectories.push_back(capability_of(
          names_.keys(), entry, shown_rights(record, entry, capability.rights), capability.grant));
    }
    return ++listing.count < limit && listing.entries.size() < kPageBytes;
  };
  if (!WICK_TRY(scan_entries(view_, capability.object, record, after, add, &names_.cuts().gaps)))
    listing.through = one.entries(0).name();
  cost_ += listing.count;
  if (!has_grants) return held_up();
  names_.loop().counter("directory_entries_listed_total") += static_cast<int64_t>(listing.count);
  return &names_.listings().keep(capability, after, limit, std::move(listing), view_.time(), viewer);
}

// Serialised messages merge when they are joined.
Result<const Listing*> LeasedRead::add_whole(const Opened& directory, size_t limit) {
  const stored::Directory& record = directory.record;
  if (record.entries() >= std::min(limit, kMostEntries) || !record.held().empty() || is_hot(directory) ||
      is_claimed(directory))
    return nullptr;
  // With no name held, a page can lack only the grant of a link, which is not worth waiting for.
  const Listing* listing = page(directory, {}, kMostEntries).value_or(nullptr);
  if (listing == nullptr || listing->through) return nullptr;
  proto::FetchedDirectory head = head_of(directory);
  head.mutable_page();
  reply_.add_directories(head.SerializeAsString() + listing->entries);
  covered_.push_back({directory.capability.object});
  return listing;
}

Result<proto::FetchedDirectory> LeasedRead::answer(const Opened& directory,
                                                   std::span<const std::string_view> names) {
  const auto& [capability, record] = directory;
  proto::FetchedDirectory head = head_of(directory);
  head.set_time_hidden(std::ranges::any_of(
      names_.claims().in_directory(capability.object, {}), [](const stored::Claim* claim) {
        return hides_names(*claim) && !sets_time_when_granted(*claim) && !is_guard(*claim);
      }));
  for (const std::string_view name : names) {
    WICK_TRY(check_name(name));
    cost_ += kCostOfALookup;
    if (const auto entry = WICK_TRY(get_entry(view_, capability.object, record, name))) {
      if (!viewer_.show(capability, record, name, *entry, *head.add_found())) return held_up();
    } else {
      head.add_absent(name.data(), name.size());
    }
    covered_.push_back({capability.object, std::string(name)});
    shows_claimed_names_ |= names_.claims().hides(capability.object, name);
  }
  return head;
}

Result<void> LeasedRead::add_part(const Opened& directory, std::span<const std::string_view> names,
                                  const std::string& page_after, size_t page_limit) {
  const auto& [capability, record] = directory;
  proto::FetchedDirectory head = WICK_TRY(answer(directory, names));
  if (names.empty()) view_.observe({capability.object});
  objects_.push_back(capability.object);
  if (page_limit == 0) {
    reply_.add_directories(head.SerializeAsString());
    return {};
  }
  const Listing& listing = *WICK_TRY(page(directory, page_after, page_limit));
  shows_claimed_names_ |= is_claimed(directory);
  head.mutable_page()->set_after(page_after);
  if (listing.through) head.mutable_page()->set_through(*listing.through);
  head.mutable_page()->set_open(is_hot(directory));
  if (head.page().open()) {
    covered_entries_.emplace_back(capability.object, record.version());
  } else {
    covered_.push_back({capability.object});
  }
  reply_.add_directories(head.SerializeAsString() + listing.entries);
  return {};
}

Result<void> LeasedRead::add_fresh_outputs(const Opened& directory, const std::string& name,
                                           uint64_t claimant) {
  const FreshOutputs::Set* set = names_.fresh_outputs().find(directory.capability.object, name);
  if (set == nullptr || (claimant != 0 && set->claimant == claimant)) return {};
  std::vector<std::string_view> names;
  for (const FreshOutputs::Output& output : set->outputs) {
    if (is_settled(directory, output.name)) names.push_back(output.name);
  }
  return add_with_bytes(directory, names);
}

Result<void> LeasedRead::add_outputs_among(const Opened& directory, const std::set<std::string>& changed,
                                           std::span<const std::string_view> asked) {
  const auto set_of = [&](std::string_view name) {
    return names_.fresh_outputs().find(directory.capability.object, std::string(name));
  };
  std::vector<std::string_view> names;
  for (const std::string& name : changed) {
    // Those that were saved with a name that has been asked for are sent anyway.
    const FreshOutputs::Set* set = set_of(name);
    if (set != nullptr && names.size() < kMostFreshNames && is_settled(directory, name) &&
        std::ranges::count(asked, set, set_of) == 0)
      names.push_back(name);
  }
  return names.empty() ? Result<void>() : add_with_bytes(directory, names);
}

Result<void> LeasedRead::add_with_bytes(const Opened& directory, std::span<const std::string_view> names) {
  const proto::FetchedDirectory head = WICK_TRY(answer(directory, names));
  reply_.add_directories(head.SerializeAsString());
  size_t room = kMostFreshBytes;
  for (const proto::NameEntry& entry : head.found()) {
    const std::string_view bytes = fresh_bytes(names_, view_, directory.capability.object, entry);
    if (bytes.empty() || bytes.size() > room) continue;
    room -= bytes.size();
    proto::FetchReply::Output& output = *reply_.add_outputs();
    output.set_capability(entry.capability());
    output.set_bytes(std::string(bytes));
    objects_.push_back(WICK_TRY(Capability::from_wire(entry.capability())).object);
  }
  return {};
}

proto::FetchedDirectory::Changes LeasedRead::hidden_in(const Opened& directory,
                                                       const MirrorRequest& wanted) const {
  proto::FetchedDirectory::Changes changes;
  *changes.mutable_hidden() = directory.record.held();
  changes.set_recalled_all(wanted.lists_after && changes.hidden().empty());
  for (const stored::Claim* claim : names_.claims().in_directory(directory.capability.object, {})) {
    if (!forbids_caching(*claim)) continue;
    changes.add_hidden(claim->name());
    if (!hides_names(*claim) || claim->claimant() == wanted.claimant) changes.set_recalled_all(false);
    if (changes.hidden_size() > kMostHidden) break;
  }
  return changes;
}

Result<bool> LeasedRead::add_for_mirror(const Opened& directory, std::span<const std::string_view> names,
                                        const MirrorRequest& wanted) {
  if (!is_busy(directory)) return false;
  const auto& [capability, record] = directory;
  LeaseTable& leases = names_.group().leases();
  const auto changed = leases.recent_changes().since(capability.object, wanted.mirrored_at);
  // Only a scan waits for a held name, which a listing must do and a guess must not.
  const bool has_held = !record.held().empty();
  const bool has_page = changed && wanted.suffices;
  const bool sends_page = wanted.lists_after ? !has_page || has_held : !has_page && wanted.whole_limit > 0;
  if (sends_page && !wanted.lists_after &&
      (has_held || record.entries() >= std::min(wanted.whole_limit, kMostEntries)))
    return false;
  proto::FetchedDirectory::Changes changes = hidden_in(directory, wanted);
  if (changes.hidden_size() > kMostHidden) return false;

  proto::FetchedDirectory head = WICK_TRY(answer(directory, names));
  view_.observe({capability.object});
  view_.forbid_reuse();
  changes.set_index(view_.index());
  if (changed) changes.set_since(wanted.mirrored_at);
  for (const std::string& name : changed.value_or(std::set<std::string>())) {
    cost_ += kCostOfALookup;
    if (const auto entry = get_record<stored::Entry>(view_, key::entry(capability.object, name))) {
      if (!viewer_.show(capability, record, name, *entry, *changes.add_changed())) return held_up();
    } else {
      changes.add_removed(name);
    }
  }
  std::string entries;
  if (sends_page) {
    head.mutable_page()->set_after(wanted.lists_after.value_or(""));
    const Listing& listing = *WICK_TRY(page(directory, head.page().after(), kMostEntries));
    if (listing.through) head.mutable_page()->set_through(*listing.through);
    entries = listing.entries;
  }
  leases.recent_changes().watch(capability.object, view_.index());
  changes.set_covered(leases.has_room_for_mirror(capability.object));
  if (changes.covered()) covered_.push_back({capability.object, std::string(kDirectoryTime)});
  objects_.push_back(capability.object);
  ++names_.loop().counter(changed ? "directory_mirrors_caught_up_total" : "directory_mirrors_begun_total");
  *head.mutable_changes() = std::move(changes);
  reply_.add_directories(head.SerializeAsString() + entries);
  if (changed && wanted.wants_outputs) WICK_TRY(add_outputs_among(directory, *changed, names));
  return true;
}

Result<void> LeasedRead::add_verdict(const Capability& file) {
  WICK_TRY(names_.verify(file, WICK_TRY(names_.catalogue().generation(view_, file.object))));
  WICK_TRY(require_rights(file, kRead));
  objects_.push_back(file.object);
  reply_.set_valid_file(file.wire());
  return {};
}

Result<bool> LeasedRead::has(const Opened& directory, std::string_view name) {
  return WICK_TRY(get_entry(view_, directory.capability.object, directory.record, name)).has_value();
}

Result<std::optional<Capability>> LeasedRead::subdirectory(const Opened& directory, std::string_view name) {
  const auto& [capability, record] = directory;
  cost_ += kCostOfALookup;
  const auto entry = WICK_TRY(get_entry(view_, capability.object, record, name));
  if (!entry || kind_of(*entry) != EntryKind::directory || group_of(entry->object()) != names_.id())
    return std::nullopt;
  const std::optional<GrantId> grant = viewer_.grant_of(capability, *entry);
  if (!grant) return std::nullopt;
  return capability_of(names_.keys(), *entry, shown_rights(record, *entry, capability.rights), *grant);
}

proto::FetchReply LeasedRead::finish(const proto::LeaseRequest& lease) {
  LeaseTable& leases = names_.group().leases();
  if (shows_claimed_names_) return std::move(reply_);
  // A lease needs a valid capability.
  if (reply_.directories().empty() && !leases.knows(lease)) return std::move(reply_);
  if (LeaseHolder* holder = leases.grant(lease, *reply_.mutable_grant())) {
    for (const uint64_t object : objects_) LeaseTable::cover_object(*holder, object);
    for (const Topic& topic : covered_) leases.cover_names(*holder, topic);
    for (const auto& [directory, version] : covered_entries_)
      leases.cover_entries(*holder, directory, version);
  }
  return std::move(reply_);
}

}  // namespace wick::directory
