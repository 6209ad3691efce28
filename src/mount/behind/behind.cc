#include "mount/behind/behind.h"

#include <algorithm>

#include "mount/tree.h"

namespace wick::mount {

Behind::Behind(Tree& tree)
    : tree_(tree),
      queue_(tree),
      claimer_(tree, queue_),
      drafts_(tree, queue_),
      habits_(tree.client, tree.claimed, tree.claimed_names) {}

void Behind::count_change() {
  // Declared outputs can share the last batch.
  if (habits_.count_change() && queue_.open() != nullptr && tree_.outputs.empty()) queue_.send_within(0s);
}

ClaimedRef Behind::claimed_for_change(const Inode& directory, Change change) {
  return enabled_ ? claimer_.directory_for(directory, change) : nullptr;
}

Result<std::unique_ptr<Reservation>> Behind::reserve(const Place& place) {
  if (!tree_.processes.for_job()) return tree_.reserver.reserve(place.target());
  return enabled_ ? claimer_.reserve(place) : tree_.committer.reserve(place.target());
}

void Behind::expect_close(const InodeRef& inode) {
  if (enabled_) claimer_.expect_close(inode);
}

bool Behind::prepare_lookup(const Place& place) {
  if (!enabled_) return false;
  if (habits_.expects_temporary()) habits_.note_lookup(directory_of(place), place.path());
  if (queue_.claim_on_removed(place)) return !tree_.inodes.unpublished(*place.parent, place.name);
  queue_.wait_for_removal(*place.parent, place.name);
  return false;
}

// The change must not be committed if an earlier save fails. That might be the copy for which a file goes.
ClaimedNameRef Behind::guess_for(const Place& place, Habits::Write::Kind kind) {
  tree_.claimed_names.await_guess(directory_of(place), place.name);
  tree_.drafts.wait_for_releases_in_hand();
  const Subject there = drafts_.subject_at(place);
  if (!tree_.outputs.empty() || !there.plain || there.queued) return nullptr;
  claimer_.note_write(place, kind);
  const ClaimedNameRef guess = tree_.claimed_names.find_guess(directory_of(place), place.name);
  const bool serves = guess && !tree_.claimed.includes(guess->directory.object) && queue_.has_room() &&
                      queue_.has_only_claimed_changes();
  return serves ? guess : nullptr;
}

Entry Behind::entry_for(const Place& place, const ClaimedDirectory& made, uint32_t mode) {
  return {.name = place.name,
          .capability = made.capability,
          .version = ++last_version_,
          .kind = EntryKind::directory,
          .mode = mode,
          .modified = made.modified,
          .home = true,
          .changed = made.modified};
}

InodeRef Behind::make_guessed_directory(const Place& place, uint32_t mode) {
  if (!enabled_) return nullptr;
  const ClaimedNameRef name = guess_for(place, Habits::Write::DIRECTORY);
  const ClaimedRef made =
      name && !name->entry && !name->spares.empty() ? tree_.claimed.make_behind(name) : nullptr;
  if (!made) return nullptr;
  tree_.claimed_names.take(directory_of(place), place.name, std::nullopt);
  const Entry& entry = name->entry.emplace(entry_for(place, *made, mode));
  name->has_directory = true;
  InodeRef inode = tree_.inodes.add(place.parent, entry);
  queue_.part_for(place.parent, nullptr);
  Batch::Part& part = queue_.part_for(inode, made);
  part.made = true;
  part.spare_of = name->claim->id();
  queue_.add_under_name(place, name, {Batch::MakeDirectory{made, mode}, entry.version, entry.changed});
  tree_.inodes.note_own_change(*place.parent, entry.changed);
  return inode;
}

InodeRef Behind::make_directory(const Place& place, uint32_t mode) {
  const Finally count([this] { count_change(); });
  if (InodeRef made = make_guessed_directory(place, mode)) return made;
  const ClaimedRef parent = claimed_for_change(*place.parent);
  const Subject there = parent ? drafts_.subject_at(place) : Subject{false};
  if (!there.plain || there.queued || parent->find(place.name) != nullptr ||
      queue_.keeps_reserved(place.name))
    return nullptr;
  const ClaimedRef made = tree_.claimed.make_behind(*parent);
  if (!made) return nullptr;
  if (queue_.open_change(place) != nullptr) queue_.seal();
  parent->modified = made->modified;
  const Entry& entry = parent->entries[place.name] = entry_for(place, *made, mode);
  InodeRef inode = tree_.inodes.add(place.parent, entry);
  // The parent's part comes first, so that nothing ends the batch between the two.
  queue_.part_for(place.parent, parent);
  Batch::Part& part = queue_.part_for(inode, made);
  const ClaimedRef source = made->made_under.lock();
  part.made = true;
  part.spare_of = source->claim->id();
  source->last_batch = made->last_batch;
  queue_.add(place, parent, {Batch::MakeDirectory{made, mode}, entry.version}, kClaimedDelay);
  return inode;
}

InodeRef Behind::make_symlink(const Place& place, const std::string& points_to) {
  const Finally count([this] { count_change(); });
  const ClaimedRef parent = claimed_for_change(*place.parent);
  const Subject there = parent ? drafts_.subject_at(place) : Subject{false};
  if (!there.plain || there.queued || parent->find(place.name) != nullptr ||
      points_to.size() > kMaxSymlinkSize)
    return nullptr;
  if (queue_.open_change(place) != nullptr) queue_.seal();
  parent->modified = tree_.committer.wall_time();
  const Entry& entry = parent->entries[place.name] = {.name = place.name,
                                                      .version = ++last_version_,
                                                      .kind = EntryKind::symlink,
                                                      .size = points_to.size(),
                                                      .mode = 0777,
                                                      .modified = parent->modified,
                                                      .content = points_to,
                                                      .serial = 2 + tree_.loop.random_below(INT64_MAX - 2),
                                                      .changed = parent->modified};
  const NameOptions options = {.mode = entry.mode, .modified = entry.modified, .serial = entry.serial};
  queue_.add(place, parent, {NameChange{place.name, NameChange::Symlink{points_to}, options}, entry.version},
             kClaimedDelay);
  return tree_.inodes.add(place.parent, entry);
}

InodeRef Behind::link(Inode& inode, const Place& place) {
  const Finally count([this] { count_change(); });
  if (inode.parent != place.parent || !inode.unpublished() || inode.entry.serial != inode.serial)
    return nullptr;
  const ClaimedRef claimed = claimed_for_change(*place.parent);
  return claimed ? drafts_.link(inode, place, claimed) : nullptr;
}

bool Behind::may_remove_directory(const Entry& entry, const Place& place) {
  const ClaimedRef child = tree_.claimed.find_open(entry.capability);
  if (!child || !entry.home || !child->entries.empty() || child->occupied || !child->reservations.empty() ||
      group_of(child->object()) != group_of(directory_of(place).object) || queue_.keeps_reserved({})) {
    return false;
  }
  return std::ranges::none_of(
      tree_.inodes.directories(entry.capability.port, child->object()), [&](const InodeRef& inode) {
        return tree_.outputs.hides_any_in(*inode) || tree_.drafts.adds_any_name(*inode);
      });
}

bool Behind::has_names_in(const Place& place) const {
  const ClaimedRef parent = tree_.claimed.find_open(directory_of(place));
  const Entry* entry = parent && tree_.outputs.empty() ? parent->find(place.name) : nullptr;
  const ClaimedRef child =
      entry != nullptr && entry->home ? tree_.claimed.find_open(entry->capability) : nullptr;
  const auto has_drafts = [&](const InodeRef& inode) { return tree_.drafts.adds_any_name(*inode); };
  return child &&
         (!child->entries.empty() ||
          std::ranges::any_of(tree_.inodes.directories(entry->capability.port, child->object()), has_drafts));
}

bool Behind::remove_guessed(const Place& place) {
  const ClaimedNameRef guess = guess_for(place, Habits::Write::REPLACES);
  if (!guess || !guess->entry || guess->entry->links > 1) return false;
  tree_.claimed_names.take(directory_of(place), place.name, std::nullopt);
  queue_.add_under_name(
      place, guess,
      {NameChange{place.name, Removal::not_directory, {.tidies = tree_.makers.is_tidying(place)}}});
  tree_.inodes.note_own_change(*place.parent, tree_.committer.wall_time());
  return true;
}

bool Behind::remove(const Place& place, Removal removal) {
  const Finally count([this] { count_change(); });
  if (!enabled_) return false;
  tree_.drafts.wait_for_releases_in_hand();
  habits_.note_gone(place.path());
  if (const InodeRef draft = drafts_.subject_at(place).queued) {
    if (removal == Removal::not_directory &&
        (drafts_.remove_first_name(place) ||
         drafts_.remove(place, tree_.outputs.empty() && claimer_.hides_name(*draft->writing))))
      return true;
    queue_.flush();  // Only what has been committed can go into the history.
  }
  if (removal == Removal::not_directory && remove_guessed(place)) return true;
  const ClaimedRef parent = claimed_for_change(*place.parent, Change::other);
  const Subject there = parent ? drafts_.subject_at(place) : Subject{false};
  const Entry* entry = there.plain && !there.queued ? parent->find(place.name) : nullptr;
  if (entry == nullptr || (entry->kind == EntryKind::directory) != (removal == Removal::only_directory))
    return false;
  const ClaimedRef child =
      removal == Removal::only_directory ? tree_.claimed.find(entry->capability) : nullptr;
  if (removal == Removal::only_directory && !may_remove_directory(*entry, place)) return false;
  // The servers judge each change by what was there before its batch, except that a directory may be emptied.
  if (queue_.open_change(place) != nullptr ||
      (child && queue_.open() != nullptr && !queue_.open()->only_empties(child->object())))
    queue_.seal();
  parent->entries.erase(place.name);
  parent->modified = tree_.committer.wall_time();
  if (child) {
    queue_.part_for(place.parent, parent).removed.push_back(child);
    queue_.open()->removed.push_back(child->object());
    child->last_batch = parent->last_batch;
    if (child->spares->source.lock() == child) child->spares->capabilities.clear();
  }
  queue_.add(place, parent, {NameChange{place.name, removal, {.tidies = tree_.makers.is_tidying(place)}}},
             kClaimedDelay);
  return true;
}

bool Behind::move(const Place& from, const Place& to, bool may_replace) {
  const Finally count([this] { count_change(); });
  if (!enabled_) return false;
  tree_.drafts.wait_for_releases_in_hand();
  habits_.note_gone(from.path());
  if (tree_.outputs.covers(to)) return may_replace && drafts_.move_to_output(from, to);
  if (group_of(directory_of(from).object) != group_of(directory_of(to).object)) return false;
  // The file that is replaced goes into the history.
  if (drafts_.subject_at(to).queued && !(drafts_.subject_at(from).queued && drafts_.may_pass_on(to)))
    queue_.flush();
  if (drafts_.subject_at(from).queued)
    claimer_.note_write(to, tree_.inodes.at_name(*to.parent, to.name).empty() ? Habits::Write::CREATES
                                                                              : Habits::Write::REPLACES);
  if (!drafts_.subject_at(from).queued) {
    if (!claimed_for_change(*from.parent, Change::other)) return false;
  } else if (may_replace && !tree_.claimed.includes(directory_of(to).object)) {
    queue_.put_off();
    tree_.claimed_names.take(directory_of(to), to.name, std::nullopt);
  }
  const Subject source = drafts_.subject_at(from);
  if (!source.plain || !drafts_.subject_at(to).plain) return false;
  return source.queued ? drafts_.move(from, source.queued, to, may_replace)
                       : move_entry(from, to, may_replace);
}

bool Behind::move_entry(const Place& from, const Place& to, bool may_replace) {
  const ClaimedRef source = tree_.claimed.find_open(directory_of(from));
  const ClaimedRef target = tree_.claimed.find_open(directory_of(to));
  const Entry* found = source && target ? source->find(from.name) : nullptr;
  if (found == nullptr || source->capability.rights != target->capability.rights ||
      source->capability.grant != target->capability.grant || drafts_.subject_at(to).queued)
    return false;
  const Entry* there = target->find(to.name);
  const bool is_directory = found->kind == EntryKind::directory;
  if (is_directory && source != target) return false;
  if (there != nullptr &&
      (!may_replace || is_directory || there->kind == EntryKind::directory || there == found))
    return false;

  if (queue_.open_change(from) != nullptr || queue_.open_change(to) != nullptr ||
      (queue_.open() != nullptr &&
       (queue_.open()->makes(target->object()) || queue_.open()->has_passed(target->object(), to.name)))) {
    queue_.seal();
  }
  Entry entry = std::move(source->entries.extract(from.name).mapped());
  const uint64_t version = ++last_version_;
  source->modified = target->modified = entry.changed = tree_.committer.wall_time();
  for (const InodeRef& inode : tree_.inodes.at_name(*from.parent, from.name)) {
    if (inode->entry.version != entry.version) continue;
    inode->entry.version = version;
    inode->entry.changed = entry.changed;
  }
  entry.name = to.name;
  entry.version = version;
  target->entries[to.name] = std::move(entry);
  tree_.claimed_names.note_change(directory_of(from), from.name);
  // Both halves must be in one batch.
  queue_.part_for(to.parent, target);
  const uint64_t batch = queue_.open()->number;
  queue_.part_for(from.parent, source).changes.emplace(from.name, Batch::Change{Batch::RenamedAway{}});
  if (queue_.open()->number != batch) queue_.part_for(to.parent, target);
  queue_.add(to, target, {Batch::Rename{source->capability, from.name}, version}, kClaimedDelay);
  return true;
}

bool Behind::set_attributes(Inode& inode, const NameOptions& options) {
  const Finally count([this] { count_change(); });
  if (!enabled_ || !inode.parent) return false;
  tree_.drafts.wait_for_releases_in_hand();
  if (inode.unpublished())
    return inode.parent && drafts_.subject_at({inode.parent, inode.entry.name}).queued.get() == &inode;
  if (!inode.directory)
    return inode.parent && claimed_for_change(*InodeRef(inode.parent), Change::other) &&
           amend_entry(inode, options);

  if (options.mode && options.mode != inode.entry.mode)
    claimed_for_change(*InodeRef(inode.parent), Change::other);
  if (!inode.parent) return false;
  // A directory keeps its own time, and its parent keeps its mode.
  const ClaimedRef own = tree_.claimed.find_open(inode.entry.capability);
  if (options.modified && !own) return false;
  if (options.mode && options.mode != inode.entry.mode && !amend_entry(inode, {.mode = options.mode}))
    return false;
  if (options.mode && !own && !tree_.claimed.find_open(inode.parent->entry.capability)) return false;
  if (options.modified) {
    own->modified = *options.modified;
    queue_.part_for(inode.shared_from_this(), own);
    queue_.send_within(kClaimedDelay);
  }
  return true;
}

bool Behind::amend_entry(Inode& inode, const NameOptions& options) {
  if (!inode.parent) return false;
  const Place place = {inode.parent, inode.entry.name};
  const ClaimedRef parent = tree_.claimed.find_open(directory_of(place));
  const Subject there = parent ? drafts_.subject_at(place) : Subject{false};
  if (!there.plain || there.queued || parent->find(place.name) == nullptr) return false;
  Entry& entry = parent->entries.at(place.name);
  if (entry.version != inode.entry.version || (inode.writing && inode.writing->spoiled())) return false;

  Batch::Change change = {NameChange{place.name, NameChange::SetAttributes{}}};
  if (const Batch::Change* earlier = queue_.open_change(place);
      earlier != nullptr && std::holds_alternative<Batch::Rename>(earlier->what)) {
    queue_.seal();
  } else if (earlier != nullptr) {
    change = *earlier;
  }
  entry.mode = options.mode.value_or(entry.mode);
  entry.modified = options.modified.value_or(entry.modified);
  entry.changed = inode.entry.changed = tree_.committer.wall_time();
  entry.version = inode.entry.version = change.own_version = ++last_version_;
  if (auto* mkdir = std::get_if<Batch::MakeDirectory>(&change.what)) {
    mkdir->mode = entry.mode;
  } else {
    NameOptions& sent = std::get<NameChange>(change.what).options;
    sent.mode = entry.mode;
    if (options.modified) sent.modified = options.modified;
  }
  queue_.add(place, parent, std::move(change), kClaimedDelay);
  return true;
}

void Behind::finish() {
  queue_.flush_for_good();
  for (const ClaimedRef& directory : tree_.claimed.all()) tree_.claimed.end(directory);
  for (const ClaimedNameRef& name : tree_.claimed_names.all()) tree_.claimed_names.end(name);
}

}  // namespace wick::mount
