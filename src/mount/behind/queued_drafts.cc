#include "mount/behind/queued_drafts.h"

#include <ranges>

#include "mount/tree.h"

namespace wick::mount {
namespace {

// Another machine may be waiting to take a reserved name.
constexpr Duration kReservedDelay = 10ms;
// Each may add a part and a change to a batch that is nearly full.
constexpr size_t kMostOutputs = 512;
// A larger file shares chunks with its earlier versions, which a copy would not.
constexpr size_t kLargestCopied = 256 << 10;

bool is_removal(const Batch::Change* change) {
  const auto* edit = change == nullptr ? nullptr : std::get_if<NameChange>(&change->what);
  const auto* removal = edit == nullptr ? nullptr : std::get_if<Removal>(&edit->action);
  return removal != nullptr && *removal == Removal::not_directory;
}

}  // namespace

Batch::Save& QueuedDrafts::save_at(const Place& place) {
  return std::get<Batch::Save>(queue_.open_change(place)->what);
}

Subject QueuedDrafts::subject_at(const Place& place) {
  Subject subject;
  for (const InodeRef& inode : tree_.inodes.at_name(*place.parent, place.name)) {
    if (inode->entry.links > 1 || (inode->turn && !inode->turn->try_acquire())) subject.plain = false;
    // It may be the writer of a file that has left the name, which only `NamedFile` finds out.
    if (inode->writing && inode->writing->handles > 0) subject.plain = false;
    if (!inode->writing || inode->writing->is(DraftState::saved) || inode->writing->spoiled()) continue;
    const Batch::Change* change = queue_.open_change(place);
    const auto* save = change == nullptr ? nullptr : std::get_if<Batch::Save>(&change->what);
    if (save != nullptr && save->inode == inode) {
      subject.queued = inode;
    } else {
      subject.plain = false;
    }
  }
  if (tree_.outputs.covers(place) || tree_.outputs.hides(*place.parent, place.name)) subject.plain = false;
  // By another path to the directory, the name may stand for a draft.
  const Capability& directory = directory_of(place);
  if (tree_.inodes.directories(directory.port, directory.object).size() > 1) subject.plain = false;
  return subject;
}

// Makes room in the open batch for a save. Returns whether the servers will have an entry for it to replace.
bool QueuedDrafts::clear_for_save(const Place& place, const ClaimedRef& claimed, const Inode& inode) {
  const Batch::Change* earlier = queue_.open_change(place);
  if (is_removal(earlier)) return true;
  if (earlier != nullptr) {
    const auto* save = std::get_if<Batch::Save>(&earlier->what);
    const Batch::Part& part = queue_.open()->parts.at(directory_of(place).object);
    if (save != nullptr && save->inode->writing->continued_by.lock().get() == &inode &&
        part.claimed == claimed && part.directory == place.parent &&
        (!save->is_emptied || inode.writing->replaces())) {
      if (const bool replaces = save->replaces; save->is_emptied) {
        Inodes::unlink(*save->inode);
        let_pass(place, Batch::Save::Fate::replaced);
        return replaces;
      }
      inode.writing->take_place_of(*save->inode->writing);
      save->inode->writing->become(DraftState::changed);
      Inodes::unlink(*save->inode);
      ++tree_.loop.counter("mount_files_never_committed_total");
      return save->replaces;
    }
    queue_.seal();
  }
  const auto comes_first = [&](const InodeRef& other) {
    return other.get() != &inode && other->writing && other->writing->is(DraftState::queued);
  };
  if (std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name), comes_first)) return true;
  return claimed ? claimed->find(place.name) != nullptr
                 : inode.entry.version != 0 || inode.writing->hides_entry;
}

void QueuedDrafts::add_save(const Place& place, const ClaimedRef& claimed, Inode& inode, Duration delay) {
  const bool replaces = clear_for_save(place, claimed, inode);
  if (claimed) claimed->modified = tree_.committer.wall_time();
  inode.writing->closed_as = ++closes_;
  const ClaimedNameRef name = tree_.claimed_names.find(directory_of(place), place.name);
  const bool has_name = !claimed && name && name->state == ClaimedName::State::held;
  if (!claimed && !has_name && queue_.open() != nullptr && queue_.open()->is_indivisible) queue_.seal();
  if (has_name) {
    queue_.part_for(place.parent, claimed);
    queue_.rest_on(name);
  }
  if (claimed || has_name) delay = kClaimedDelay;
  // With no habits to go by, the first file is probably the only one.
  if (has_name && first_output_ == 0) first_output_ = inode.id;
  if (has_name && first_output_ == inode.id && !tree_.behind.habits().knows_last_change())
    delay = kLastChangeDelay;
  queue_.add(place, claimed, {Batch::Save{inode.shared_from_this(), replaces}}, delay);
}

bool QueuedDrafts::can_save(const Inode& inode) const {
  const Writing& writing = *inode.writing;
  const Capability& directory = inode.parent->entry.capability;
  if (!inode.unpublished() || writing.is_merged() || writing.unheard || writing.lost_lock ||
      !directory.allows(kRead | kWrite)) {
    return false;
  }
  // A claim knows nothing yet of a version that is queued or being saved, so it cannot check a change to the
  // one before.
  const auto is_newer = [&](const InodeRef& other) {
    if (other.get() == &inode || !other->unpublished()) return false;
    return other->writing->is(DraftState::queued) ? other->writing->continued_by.lock().get() != &inode
                                                  : other->turn && !other->turn->try_acquire();
  };
  if (!writing.replaces() &&
      std::ranges::any_of(tree_.inodes.at_name(*inode.parent, inode.entry.name), is_newer))
    return false;
  const ClaimedRef claimed = tree_.claimed.find_open(directory);
  if (!claimed) {
    const ClaimedNameRef name = tree_.claimed_names.find(directory, inode.entry.name);
    return !tree_.claimed.includes(directory.object) && (!name || name->state == ClaimedName::State::held);
  }
  const Entry* there = claimed->find(inode.entry.name);
  const bool conditional = !writing.hides_entry || writing.reservation;
  if (conditional && (there != nullptr ? there->version : 0) != inode.entry.version) return false;
  return there == nullptr || there->kind != EntryKind::directory;
}

bool QueuedDrafts::save(Inode& inode) {
  const Finally count([this] { tree_.behind.count_change(); });
  Writing& writing = *inode.writing;
  if (!writing.is(DraftState::changed) || !can_save(inode)) return false;
  const Place place = {inode.parent, inode.entry.name};
  const ClaimedRef claimed = tree_.claimed.find_open(directory_of(place));
  writing.become(DraftState::queued);
  queue_.uploads().add(inode.shared_from_this());
  add_save(place, claimed, inode, writing.reservation ? kReservedDelay : Duration());
  return true;
}

bool QueuedDrafts::save_outputs(std::span<const InodeRef> outputs) {
  if (outputs.empty() || outputs.size() > kMostOutputs) return false;
  const GroupId group = group_of(outputs.front()->parent->entry.capability.object);
  const auto fits = [&](const InodeRef& inode) {
    const Capability& directory = inode->parent->entry.capability;
    return group_of(directory.object) == group && can_save(*inode) &&
           tree_.inodes.directories(directory.port, directory.object).size() == 1;
  };
  if (!std::ranges::all_of(outputs, fits)) return false;
  // They must all be in one batch.
  const auto needs_new_batch = [&](const InodeRef& inode) {
    const Capability& directory = inode->parent->entry.capability;
    const auto part = queue_.open()->parts.find(directory.object);
    return part != queue_.open()->parts.end() &&
           (part->second.claimed != tree_.claimed.find_open(directory) ||
            part->second.changes.contains(inode->entry.name));
  };
  if (queue_.open() != nullptr && std::ranges::any_of(outputs, needs_new_batch)) queue_.seal();
  for (const InodeRef& inode : outputs) {
    const ClaimedRef claimed = tree_.claimed.find_open(inode->parent->entry.capability);
    inode->writing->become(DraftState::queued);
    queue_.part_for(inode->parent, claimed)
        .changes.emplace(inode->entry.name, Batch::Change{Batch::Save{inode}});
  }
  queue_.open()->has_outputs = true;
  return true;
}

// Whether the draft at the name can leave the open batch. What it replaces must then be removed.
bool QueuedDrafts::may_take_out(const Place& place) {
  const Capability& directory = directory_of(place);
  const ClaimedRef& claimed = queue_.open()->parts.at(directory.object).claimed;
  if (claimed != tree_.claimed.find_open(directory)) return false;
  return claimed || !save_at(place).replaces;
}

void QueuedDrafts::take_out(const Place& place, Inode& draft) {
  Batch::Part& part = queue_.open()->parts.at(directory_of(place).object);
  const auto newest_first = part.passing | std::views::reverse;
  if (const auto before = std::ranges::find(newest_first, place.name, &Batch::Named::first);
      before != newest_first.end()) {
    // That change has taken away whatever the servers have at the name.
    auto* save = std::get_if<Batch::Save>(&before->second.what);
    if (save != nullptr && save->fate == Batch::Save::Fate::replaced) save->fate = Batch::Save::Fate::renamed;
    if (part.claimed) part.claimed->entries.erase(place.name);
    part.changes.erase(place.name);
  } else if (save_at(place).replaces) {
    part.claimed->entries.erase(place.name);
    part.changes.at(place.name) = {NameChange{place.name, Removal::not_directory, {.renamed = true}}};
  } else {
    part.changes.erase(place.name);
  }
  if (part.claimed) part.modified = part.claimed->modified = tree_.committer.wall_time();
  queue_.release_later(place.name, std::move(draft.writing->reservation));
}

bool QueuedDrafts::rests_on_claim(const Place& place) {
  const Capability& directory = directory_of(place);
  if (const ClaimedRef& claimed = queue_.open()->parts.at(directory.object).claimed)
    return claimed == tree_.claimed.find_open(directory);
  const ClaimedNameRef name = tree_.claimed_names.find_open(directory, place.name);
  return name && name->last_batch == queue_.open()->number;
}

void QueuedDrafts::let_pass(const Place& place, Batch::Save::Fate fate) {
  Batch::Part& part = queue_.open()->parts.at(directory_of(place).object);
  Batch::Save& save = save_at(place);
  save.fate = fate;
  save.is_tidied = tree_.makers.is_tidying(place);
  save.inode->writing->continued_by.reset();
  part.passing.emplace_back(place.name, std::move(part.changes.extract(place.name).mapped()));
  ++tree_.loop.counter("mount_passing_files_total");
}

bool QueuedDrafts::remove(const Place& place, bool is_hidden) {
  const Subject subject = subject_at(place);
  if (!subject.plain || !subject.queued->writing->draft || !may_take_out(place) ||
      !(rests_on_claim(place) || is_hidden))
    return false;
  Batch::Part& part = queue_.open()->parts.at(directory_of(place).object);
  let_pass(place, Batch::Save::Fate::removed);
  if (!part.claimed) {
    // A later change that cannot be left behind would have to wait for this batch.
    if (queue_.open()->parts.size() == 1 && part.changes.empty()) queue_.send_within(kLastChangeDelay);
    // One that the servers have ends with the save.
    if (auto& own = subject.queued->writing->reservation; own && own->token() == 0) own = nullptr;
    tree_.inodes.note_own_change(*place.parent, tree_.committer.wall_time());
    return true;
  }
  part.claimed->entries.erase(place.name);
  part.modified = part.claimed->modified = tree_.committer.wall_time();
  queue_.release_later(place.name, std::move(subject.queued->writing->reservation));
  return true;
}

bool QueuedDrafts::move_to_output(const Place& from, const Place& to) {
  const Subject source = subject_at(from);
  const auto is_in_use = [](const InodeRef& inode) {
    return inode->writing || inode->directory || inode->entry.links > 1;
  };
  if (!source.plain || !source.queued || !may_take_out(from) ||
      std::ranges::any_of(tree_.inodes.at_name(*to.parent, to.name), is_in_use)) {
    return false;
  }
  take_out(from, *source.queued);
  source.queued->entry.version = 0;
  source.queued->writing->hides_entry = true;
  tree_.drafts.hold(*source.queued);
  WICK_CHECK(tree_.occupied.enter(directory_of(to)).has_value());
  return true;
}

bool QueuedDrafts::may_pass_on(const Place& place) {
  const Subject there = subject_at(place);
  return there.plain && there.queued && there.queued->writing->draft && !there.queued->writing->reservation &&
         there.queued->writing->replaces() && rests_on_claim(place);
}

bool QueuedDrafts::move(const Place& from, const InodeRef& draft, const Place& to, bool may_replace) {
  const Capability& directory = directory_of(to);
  const ClaimedRef claimed = tree_.claimed.find_open(directory);
  const Entry* there = claimed ? claimed->find(to.name) : nullptr;
  const auto part = queue_.open()->parts.find(directory.object);
  const InodeRef replaced = may_replace && may_pass_on(to) ? subject_at(to).queued : nullptr;
  const bool fits = (part == queue_.open()->parts.end() || part->second.claimed == claimed) &&
                    (replaced || queue_.open_change(to) == nullptr || is_removal(queue_.open_change(to)));
  if (!fits || !may_take_out(from) || !directory.allows(kRead | kWrite)) return false;
  if (claimed
          ? there != nullptr && there->kind == EntryKind::directory
          : tree_.claimed.includes(directory.object) || !tree_.claimed_names.find_open(directory, to.name))
    return false;
  if (!may_replace && (!claimed || there != nullptr)) return false;

  if (replaced) {
    Inodes::unlink(*replaced);
    let_pass(to, Batch::Save::Fate::replaced);
  }
  take_out(from, *draft);
  draft->entry.version = 0;
  draft->writing->hides_entry = true;
  add_save(to, claimed, *draft, {});
  return true;
}

bool QueuedDrafts::reopen(Inode& inode) {
  if (!inode.parent || inode.entry.size > 0 || inode.entry.links > 1 || !inode.writing->reservation)
    return false;
  const Place place = {inode.parent, inode.entry.name};
  if (subject_at(place).queued.get() != &inode || save_at(place).replaces) return false;
  queue_.open()->parts.at(directory_of(place).object).changes.erase(place.name);
  inode.writing->become(DraftState::changed);
  return true;
}

// Null unless the inode is a small draft in the open batch, before the copy and after it.
std::unique_ptr<Draft> QueuedDrafts::copy_queued(Inode& inode) {
  const uint64_t size = inode.entry.size;
  const std::shared_ptr<Writing> writing = inode.writing;
  const auto is_queued = [&] {
    const Subject there = inode.parent ? subject_at({inode.parent, inode.entry.name}) : Subject{false};
    return there.plain && there.queued.get() == &inode && inode.writing == writing;
  };
  if (size > kLargestCopied || !is_queued() || !writing->draft) return nullptr;
  std::unique_ptr<Draft> copy = Files(tree_.client).draft();
  const uint64_t closed_as = writing->closed_as;
  if (size > 0) {
    const Result<Bytes> bytes = std::shared_ptr(writing->draft)->read(0, size);
    if (!bytes || !copy->write(0, bytes->view())) return nullptr;
  }
  return is_queued() && writing->closed_as == closed_as ? std::move(copy) : nullptr;
}

bool QueuedDrafts::set_aside(Inode& inode, bool appends) {
  std::unique_ptr<Draft> draft = copy_queued(inode);
  if (!draft || inode.handles > 0 || inode.writing->reservation) return false;
  const Place place = {inode.parent, inode.entry.name};
  if (!appends && inode.entry.size > 0) {
    if (!rests_on_claim(place)) return false;
    save_at(place).is_emptied = true;
  }
  queue_.uploads().cancel(inode);
  const InodeRef older = tree_.inodes.add(place.parent, inode.entry);
  older->superseded = true;
  older->mode_set = inode.mode_set;
  older->writing = std::move(inode.writing);
  older->writing->continued_by = inode.weak_from_this();
  save_at(place).inode = older;
  // Lookups find the last at a name.
  tree_.inodes.move(inode, place.parent, place.name);
  give_draft(inode, std::move(draft));
  // It keeps its time unless it is written.
  inode.time_set = true;
  inode.writing->hides_entry = older->writing->hides_entry;
  return true;
}

void QueuedDrafts::give_draft(Inode& inode, std::unique_ptr<Draft> draft) {
  inode.entry.size = draft->size();
  inode.writing = std::make_shared<Writing>(inode.entry.size);
  inode.writing->draft = std::move(draft);
  inode.writing->has_saved_bytes = false;
  inode.writing->become(DraftState::changed);
}

// Programs link a temporary file to its name and then remove it, as a rename that replaces nothing. If the
// batch goes in between, each name is saved with its own copy of the bytes.
InodeRef QueuedDrafts::link(Inode& inode, const Place& place, const ClaimedRef& claimed) {
  std::unique_ptr<Draft> copy = copy_queued(inode);
  if (!copy || inode.parent != place.parent || tree_.claimed.find_open(directory_of(place)) != claimed)
    return nullptr;
  const Place source = {inode.parent, inode.entry.name};
  if (!may_take_out(source) || !subject_at(place).plain || queue_.open_change(place) != nullptr ||
      claimed->find(place.name) != nullptr || queue_.keeps_reserved(place.name)) {
    return nullptr;
  }
  inode.entry.links = kSeveralNames;
  inode.entry.changed = tree_.committer.wall_time();
  tree_.inodes.linked_names().note(source, inode.entry);
  tree_.kernel_cache.drop_attributes(inode);
  save_at(source).other_name = place.name;
  Entry entry = inode.entry;
  entry.name = place.name;
  entry.version = 0;
  InodeRef twin = tree_.inodes.add(place.parent, entry);
  give_draft(*twin, std::move(copy));
  WICK_CHECK(save(*twin));
  return twin;
}

bool QueuedDrafts::remove_first_name(const Place& place) {
  const Batch::Save& save = save_at(place);
  if (save.other_name.empty() || !may_take_out(place)) return false;
  const InodeRef source = save.inode;
  Inode& twin = *save_at({place.parent, save.other_name}).inode;
  source->entry.links = 1;
  if (!subject_at(place).plain) {
    source->entry.links = kSeveralNames;
    return false;
  }
  twin.entry.links = 1;
  twin.entry.changed = tree_.committer.wall_time();
  tree_.kernel_cache.drop_attributes(twin);
  take_out(place, *source);
  source->writing->become(DraftState::changed);
  ++tree_.loop.counter("mount_files_never_committed_total");
  return true;
}

}  // namespace wick::mount
