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

Result<void> OutputLooks::looked_up(const Place& place, Inode* found, pid_t thread) {
  if (found == nullptr && tree_.outputs.may_lead_through(place.name)) note_folder(place.key());
  if (!tree_.outputs.may_cover(place.name)) return {};
  if (found != nullptr ? !shows_old_version(*found) : tree_.outputs.hides(*place.parent, place.name))
    return {};
  if (found != nullptr) WICK_TRY(catch_up(*found));
  uint64_t version = found != nullptr ? found->entry.capability.object : 0;
  if (found != nullptr && found->is(EntryKind::symlink)) {
    const DeclaredOutputs::Chain chain = WICK_TRY(tree_.outputs.follow(place.path()));
    version = chain.object;
    // It may have come to stand for an output since the task began.
    WICK_TRY(tree_.outputs.recognise(place));
    for (const std::string& path : chain.spellings) {
      if (tree_.outputs.covers(place) && tree_.outputs.add(path)) tree_.outputs.keep_from(tree_.index);
    }
    if (version != 0) symlinks_[key_of(chain.names.back())].insert(place.key());
  }
  give(place.key(), version);
  Lookup lookup = {place.key(), now()};
  if (const auto last = lookups_.find(thread);
      last != lookups_.end() && last->second.will_be_repeated && last->second.key == lookup.key) {
    last->second = lookup;
    return {};
  }
  // Linux asks again within the same call if the name has come to stand for another inode.
  const auto is_older = [&](const InodeRef& each) { return each.get() != found && each->lookups > 0; };
  lookup.will_be_repeated = found != nullptr && found->lookups == 0 &&
                            std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name), is_older);
  lookups_.size() < kMostThreads ? count_lookup(thread) : count_lookups();
  lookups_[thread] = lookup;
  return {};
}

Result<bool> OutputLooks::is_outdated(const Place& place, uint64_t version) {
  const auto saved =
      WICK_TRY(tree_.committer.lookup(tree_.client, place.parent->entry.capability, place.name));
  return saved.value.value_or(Entry()).capability.object != version;
}

// A log that the task began before it took a lock is moved onto what the lock's earlier holders have saved.
Result<void> OutputLooks::catch_up(Inode& log) {
  const Place place = {log.parent, log.entry.name};
  const auto only_appends = [&] {
    const Writing* writing = log.writing.get();
    return writing != nullptr && log.parent == place.parent && log.entry.name == place.name &&
           (writing->draft ? writing->can_follow_others() && log.unpublished()
                           : writing->is(DraftState::saved)) &&
           log.readers.empty() && !(writing->handles > 0 && writing->writers.is_mappable());
  };
  if (!only_appends() || !changes_.contains(place.key())) return {};
  const Moment since =
      caught_up_at_.contains(log.id) ? caught_up_at_.at(log.id) : changes_.at(place.key()).first_at;
  if (last_taken_at_ < since || tree_.output_claims.unseen_since(place.key()) < since) return {};
  const Moment began = now();
  const std::optional<Entry> saved =
      WICK_TRY(tree_.committer.lookup(tree_.client, directory_of(place), place.name)).value;
  if (saved.value_or(Entry()).capability.object != log.entry.capability.object) {
    const auto turn = take_turn(tree_.loop, log);
    if (!only_appends()) return {};
    log.agreed_size.reset();
    if (const InodeRef draft = log.shared_from_this(); log.writing->draft) {
      WICK_TRY(tree_.publisher.move_appends_onto_current({&draft, 1}));
    } else if (saved && saved->kind == EntryKind::file && saved->links <= 1) {
      log.writing->go_on_from(*saved, log.entry);
      log.writing->rest_on(log.entry.size = saved->size);
    }
    if (log.entry.version != 0) log.writing->hold = Files(tree_.client).hold(log.entry.file());
  }
  caught_up_at_[log.id] = began;
  return {};
}

void OutputLooks::count_lookup(pid_t thread) {
  const auto lookup = lookups_.extract(thread);
  if (!lookup) return;
  Output& output = outputs_[lookup.mapped().key];
  output.looked_at = std::max(output.looked_at, lookup.mapped().at);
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

Result<void> OutputLooks::described(Inode& file, bool by_handle) {
  if (file.parent && tree_.outputs.may_cover(file.entry.name)) WICK_TRY(catch_up(file));
  // Linux has no old bytes to ask for in these cases.
  if (by_handle && (file.entry.size == 0 || file.entry.version == 0)) note_read(file);
  if (!file.parent || !tree_.outputs.may_cover(file.entry.name) || !file.is(EntryKind::file) ||
      !shows_old_version(file))
    return {};
  Output& output = give(Place{file.parent, file.entry.name}.key(), file.entry.capability.object);
  (by_handle || file.entry.size == 0 ? output.looked_at : output.glanced_at) = output.given_at;
  return {};
}

bool OutputLooks::watch(const InodeRef& file) {
  if (!file->parent || tree_.outputs.empty()) return false;
  const Place place = {file->parent, file->entry.name};
  // Linux may have pages from before it was moved onto another version.
  if (caught_up_at_.contains(file->id) && !(tree_.outputs.covers(place) && shows_old_version(*file)))
    return true;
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
  const PlaceKey key = Place{file.parent, file.entry.name}.key();
  // A symlink's version is that of the file which it leads to, as its lookup has found.
  file.is(EntryKind::symlink) && shows_old_version(file) ? bind(key) : read(key, file);
  watched_.erase(file.id);
}

void OutputLooks::bind(const PlaceKey& output) {
  Output& known = outputs_[output];
  known.read = known.read.value_or(known.version);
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

void OutputLooks::look_at_open_files(Moment taken_at) {
  last_taken_at_ = taken_at;
  std::erase_if(watched_, [](const auto& each) { return each.second.second.expired(); });
  for (const auto& watched : watched_ | std::views::values) {
    const InodeRef file = watched.second.lock();
    const Writing* writing = file->writing.get();
    const bool can_be_read = !file->readers.empty() ||
                             (writing != nullptr && writing->handles > 0 && writing->writers.is_mappable());
    if (!can_be_read || !file->parent || !shows_old_version(*file)) continue;
    give(watched.first, file->entry.capability.object).looked_at = now();
    // This lookup also tells other tasks of the look.
    ++checking_;
    checks_.spawn([this, taken_at, place = Place{file->parent, file->entry.name},
                   version = file->entry.capability.object] {
      if (is_outdated(place, version).value_or(true))
        outputs_[place.key()].open_and_outdated_at.insert(taken_at);
      --checking_;
      checked_.notify_all();
    });
  }
}

void OutputLooks::note_change(const Place& output) {
  changes_.try_emplace(output.key(), output, now()).first->second.last_at = now();
}

void OutputLooks::forget(const Place& place) {
  outputs_.erase(place.key());
  changes_.erase(place.key());
}

std::vector<OutputLooks::Change> OutputLooks::changes_since(Moment since, const Place* target,
                                                            bool counts_glances) {
  checked_.wait_for([&] { return checking_ == 0; });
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
    if (output.looked_at > since || (counts_glances && output.glanced_at > since) ||
        has_seen_folder(change.place, since))
      seen = output.other_given_at > since ? kSeveralVersions : output.version;
    changes.emplace_back(change.place, seen, output.open_and_outdated_at.contains(since));
  }
  return changes;
}

std::optional<uint64_t> OutputLooks::last_read(const PlaceKey& output) const {
  const auto found = outputs_.find(output);
  return found == outputs_.end() ? std::nullopt : found->second.read;
}

}  // namespace wick::mount
