#include "mount/fuse/hard_links.h"

#include <algorithm>

#include "mount/drafts/writing.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

// Each link changes every name's entry, so the counts of a file with more names than this are inexact.
constexpr uint32_t kMostCounted = 256;

uint64_t directory_of(const Place& place) { return place.parent->entry.capability.object; }

}  // namespace

Result<HardLinks> HardLinks::find(Inodes& inodes, Committer& committer, KernelCache& kernel_cache,
                                  const Place& place) {
  HardLinks links(inodes, committer, kernel_cache);
  const std::optional<Entry> asked = WICK_TRY(committer.current(place.target()));
  if (!asked) return fail(Code::not_found);
  links.names_.push_back({place, *asked});

  const bool counted = asked->links > 1 && asked->links <= kMostCounted;
  for (const Place& other : counted ? inodes.linked_names().of(asked->serial) : std::vector<Place>()) {
    if (links.names_.size() == asked->links) break;
    if (directory_of(other) == directory_of(place) && other.name == place.name) continue;
    const Result<std::optional<Entry>> found = committer.current(other.target());
    if (!found && is_silence(found.error())) return fail(found.error());
    if (!found || !*found || !other.parent->entry.capability.allows(kWrite)) continue;
    const Entry& entry = **found;
    if (entry.serial == asked->serial && entry.links == asked->links && !entry.sealed)
      links.names_.push_back({other, entry});
  }
  links.complete_ = links.names_.size() == std::max(asked->links, 1U);
  return links;
}

std::vector<HardLinks::Change> HardLinks::amendments(std::span<const Name> names,
                                                     const NameOptions& options) {
  std::vector<Change> changes;
  for (const Name& name : names) {
    changes.push_back({name.place, {name.place.name, NameChange::SetAttributes{}, options}});
    changes.back().change.options.if_version = name.entry.version;
  }
  return changes;
}

// The counts rise before the new name exists.
Result<Entry> HardLinks::add(const Place& place) {
  const Entry source = entry();
  const uint32_t links = (count_of_names(source) + 1) | (complete_ ? 0 : kInexactLinks);
  std::vector<Change> changes =
      amendments(std::span(names_).first(complete_ ? names_.size() : 1), {.links = links});
  std::ranges::sort(changes, {}, [&](const Change& one) {
    return std::pair(one.place.parent == place.parent, one.place.parent->id);
  });
  const NameOptions options = {.if_version = 0,
                               .mode = source.mode,
                               .modified = source.modified,
                               .serial = source.serial,
                               .links = links};
  NameChange::Action action = source.capability;
  if (source.kind == EntryKind::symlink) action = NameChange::Symlink{source.content};
  changes.push_back({place, {place.name, std::move(action), options}});
  return WICK_TRY(apply(changes)).back();
}

// The counts fall after the name has gone.
Result<void> HardLinks::remove() {
  const Name& name = names_.front();
  std::vector<Change> changes = {
      {name.place, {name.place.name, Removal::not_directory, {.if_version = name.entry.version}}}};
  if (complete_) {
    std::ranges::move(amendments(std::span(names_).subspan(1), {.links = entry().links - 1}),
                      std::back_inserter(changes));
  }
  std::ranges::sort(changes, {}, [&](const Change& one) {
    return std::pair(one.place.parent != name.place.parent, one.place.parent->id);
  });
  size_t applied = 0;
  const auto outcome = apply(changes, &applied);
  return applied > 0 ? Result<void>() : fail(outcome.error());
}

void HardLinks::replaced() {
  if (complete_) std::ignore = apply(amendments(std::span(names_).subspan(1), {.links = entry().links - 1}));
}

Result<void> HardLinks::set_attributes(NameOptions options) {
  WICK_CHECK(complete_);
  WICK_TRY(apply(amendments(names_, options)));
  return {};
}

// In order, with one commit for each run of changes to one directory. Returns the last run's entries.
Result<std::vector<Entry>> HardLinks::apply(std::span<const Change> changes, size_t* applied) {
  std::vector<Entry> entries;
  while (!changes.empty()) {
    std::vector<NameChange> batch;
    for (const Change& one : changes) {
      if (one.place.parent != changes.front().place.parent) break;
      batch.push_back(one.change);
    }
    entries = WICK_TRY(committer_.change(changes.front().place.parent->entry.capability, batch));
    for (const Change& one : changes.first(batch.size())) {
      const auto entry = std::ranges::find(entries, one.place.name, &Entry::name);
      if (std::holds_alternative<Removal>(one.change.action)) continue;
      if (entry == entries.end()) return fail(Code::outcome_unknown, "the reply is malformed");
      if (std::holds_alternative<NameChange::SetAttributes>(one.change.action)) amended(one, *entry);
    }
    changes = changes.subspan(batch.size());
    if (applied != nullptr) *applied += batch.size();
  }
  return entries;
}

void HardLinks::amended(const Change& change, const Entry& entry) {
  changed_.push_back(change.place);
  if (entry.links == 1) only_name_ = {change.place, entry};
  inodes_.linked_names().note(change.place, entry);
  for (const InodeRef& inode : inodes_.at_name(*change.place.parent, change.place.name)) {
    if (inode->entry.version != change.change.options.if_version) continue;
    inode->entry = entry;
    kernel_cache_.drop_attributes(*inode);
  }
}

void HardLinks::pass_on(Inode& inode) {
  if (!only_name_ || !inode.writing || inode.writing->handles == 0 || inode.entry.version != entry().version)
    return;
  const auto& [place, survivor] = *only_name_;
  for (const InodeRef& other : inodes_.at_name(*place.parent, place.name)) other->superseded = true;
  inode.entry = survivor;
  inodes_.move(inode, place.parent, place.name);
}

void HardLinks::refresh_linux() {
  for (const Place& place : std::exchange(changed_, {})) kernel_cache_.drop(*place.parent, place.name);
}

}  // namespace wick::mount
