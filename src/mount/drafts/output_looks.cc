#include "mount/drafts/output_looks.h"

#include <ranges>

#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostFolders = 1 << 16;
constexpr size_t kMostThreads = 1024;

bool shows_old_version(const Inode& file) { return !file.writing || file.writing->builds_on_name(); }

}  // namespace

OutputLooks::Output& OutputLooks::give(const PlaceKey& key, uint64_t version) {
  Output& output = outputs_[key];
  if (std::exchange(output.version, version) != version) output.other_given_at = output.given_at;
  output.given_at = now();
  return output;
}

Result<void> OutputLooks::looked_up(const Place& place, const Inode* found, pid_t thread) {
  if (found == nullptr && tree_.outputs.may_lead_through(place.name)) note_folder(place.key());
  if (!tree_.outputs.may_cover(place.name)) return {};
  if (found != nullptr ? !shows_old_version(*found) : tree_.outputs.hides(*place.parent, place.name))
    return {};
  uint64_t version = found != nullptr ? found->entry.capability.object : 0;
  if (found != nullptr && found->is(EntryKind::symlink)) {
    const DeclaredOutputs::Chain chain = WICK_TRY(tree_.outputs.follow(place.path()));
    version = chain.object;
    if (version != 0) symlinks_[key_of(chain.names.back())].insert(place.key());
  }
  bool is_outdated = false;
  if (found != nullptr && found->unpublished() && found->writing->can_follow_others() &&
      tree_.brackets.any_made()) {
    const auto saved =
        WICK_TRY(tree_.committer.lookup(tree_.client, place.parent->entry.capability, place.name));
    is_outdated = saved.value.value_or(Entry()).capability.object != version;
  }
  give(place.key(), version);
  lookups_.size() < kMostThreads ? count_lookup(thread) : count_lookups();
  lookups_[thread] = {place.key(), now(), is_outdated};
  return {};
}

void OutputLooks::count_lookup(pid_t thread) {
  const auto lookup = lookups_.extract(thread);
  if (!lookup) return;
  const auto& [key, at, is_outdated] = lookup.mapped();
  Output& output = outputs_[key];
  output.looked_at = std::max(output.looked_at, at);
  if (is_outdated) output.misled_at = std::max(output.misled_at, at);
}

void OutputLooks::count_lookups() {
  while (!lookups_.empty()) count_lookup(lookups_.begin()->first);
}

void OutputLooks::overwrites(const Place& place, pid_t thread) {
  const auto last = lookups_.find(thread);
  if (last != lookups_.end() && thread != 0 && place.parent && last->second.key == place.key())
    lookups_.erase(last);
}

void OutputLooks::listed(const Inode& directory) {
  if (!tree_.outputs.empty()) note_folder({directory.entry.capability.object, {}});
}

void OutputLooks::note_folder(PlaceKey key) {
  folders_[std::move(key)] = now();
  if (folders_.size() <= kMostFolders) return;
  folders_.clear();
  folders_dropped_at_ = now();
}

bool OutputLooks::has_seen_folder(const Place& output, Moment since) const {
  const auto has_seen = [&](const PlaceKey& key) {
    return folders_.contains(key) && folders_.at(key) > since;
  };
  for (const Inode* folder = output.parent.get(); folder->parent; folder = folder->parent.get()) {
    if (has_seen(Place{folder->parent, folder->entry.name}.key())) return true;
  }
  return folders_dropped_at_ > since || has_seen({output.key().first, {}});
}

void OutputLooks::described(const Inode& file, bool by_handle) {
  // Linux has no old bytes to ask for in these cases.
  if (by_handle && (file.entry.size == 0 || file.entry.version == 0)) note_read(file);
  if (!file.parent || !tree_.outputs.may_cover(file.entry.name) || !file.is(EntryKind::file) ||
      !shows_old_version(file))
    return;
  Output& output = give(Place{file.parent, file.entry.name}.key(), file.entry.capability.object);
  output.looked_at = output.given_at;
}

bool OutputLooks::watch(const InodeRef& file) {
  if (!file->parent || tree_.outputs.empty()) return false;
  const Place place = {file->parent, file->entry.name};
  if (!tree_.outputs.may_cover(place.name) && !symlinks_.contains(place.key())) return false;
  if (!tree_.outputs.covers(place)) std::ignore = tree_.outputs.recognise(place);
  if (!shows_old_version(*file)) return false;
  watched_[file->id] = {place.key(), file};
  if (tree_.outputs.covers(place)) return true;
  // A file that is no output yet keeps its cached pages, so its reads would not be seen.
  note_read(*file);
  return false;
}

void OutputLooks::note_read(const Inode& file) {
  if (const auto watched = watched_.find(file.id); watched != watched_.end())
    read(watched->second.first, file);
}

void OutputLooks::moved_aside(const Inode& file) {
  read(Place{file.parent, file.entry.name}.key(), file);
  watched_.erase(file.id);
}

void OutputLooks::read(const PlaceKey& key, const Inode& file) {
  if (!shows_old_version(file)) return;
  const auto note = [&](const PlaceKey& each) {
    Output& output = give(each, file.entry.capability.object);
    output.looked_at = output.given_at;
    output.read = output.version;
  };
  note(key);
  if (const auto links = symlinks_.find(key); links != symlinks_.end())
    std::ranges::for_each(links->second, note);
}

void OutputLooks::look_at_open_files() {
  std::erase_if(watched_, [](const auto& each) { return each.second.second.expired(); });
  for (const auto& [key, watched] : watched_ | std::views::values) {
    const InodeRef file = watched.lock();
    const Writing* writing = file->writing.get();
    if (!file->readers.empty() ||
        (writing != nullptr && writing->handles > 0 && writing->writers.is_mappable())) {
      described(*file, false);
      outputs_[key].open_at = now();
    }
  }
}

void OutputLooks::note_change(const Place& output) {
  changes_.try_emplace(output.key(), output, now()).first->second.last_at = now();
}

void OutputLooks::forget(const Place& place) {
  outputs_.erase(place.key());
  changes_.erase(place.key());
}

std::vector<OutputLooks::Change> OutputLooks::changes_since(Moment since, const Place* target) {
  std::vector<Change> changes;
  for (const auto& [key, change] : changes_) {
    if (change.last_at < since) continue;
    const auto& [folder, name] = change.place;
    const InodeRef draft = tree_.inodes.unpublished(*folder, name);
    if (!(draft && has_new_bytes(*draft)) && !tree_.outputs.hides(*folder, name) &&
        (target == nullptr || target->key() != key))
      continue;
    count_lookups();
    const Output& output = outputs_[key];
    std::optional<uint64_t> seen;
    if (output.looked_at > since || has_seen_folder(change.place, since))
      seen = output.other_given_at > since ? kSeveralVersions : output.version;
    const bool was_draft = change.first_at < since;
    changes.emplace_back(change.place, seen, was_draft,
                         (was_draft && output.misled_at > since) || output.open_at > since);
  }
  return changes;
}

std::optional<uint64_t> OutputLooks::last_read(const PlaceKey& output) const {
  const auto found = outputs_.find(output);
  return found == outputs_.end() ? std::nullopt : found->second.read;
}

}  // namespace wick::mount
