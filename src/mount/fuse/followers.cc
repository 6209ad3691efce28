#include "mount/fuse/followers.h"

#include "mount/drafts/others_lines.h"
#include "mount/fuse/open_files.h"

namespace wick::mount {
namespace {

bool may_follow(const Inode& older, const Entry& newer) {
  return older.handles > 0 && !older.writing && older.entry.serial == newer.serial &&
         older.entry.version < newer.version && older.entry.size < newer.size;
}

void extend_merged_log(Tree& tree, const InodeRef& log, const Entry& newer) {
  const auto is_behind = [&] {
    const Writing* writing = log->writing.get();
    return writing != nullptr && writing->origin == Origin::merged && writing->is(DraftState::saved) &&
           writing->same_lines && log->entry.serial == newer.serial &&
           writing->same_lines->file.size < newer.size;
  };
  if (!is_behind()) return;
  const auto turn = take_turn(tree.loop, *log);
  if (is_behind() && note_others_lines(tree.client, *log, newer.file(), newer.file()))
    tree.drafts.logs().show_others_lines_soon(log);
}

// Nobody writes it, so this needs no turn in Linux, whose lock a seek to the end may be holding.
void extend_saved_file(Tree& tree, Inode& older, const Entry& newer) {
  if (!may_follow(older, newer)) return;
  const auto turn = take_turn(tree.loop, older);
  const File had = older.entry.file();
  if (!may_follow(older, newer)) return;
  const Result<bool> has_grown = starts_with(tree.client, newer.file(), had);
  if (has_grown && !*has_grown) older.follows_log = false;
  if (!has_grown.value_or(false)) return;
  const Result<Bytes> last = Files(tree.client).read(newer.file(), newer.size - 1, 1);
  if (!last || !may_follow(older, newer) || older.entry.capability != had.capability ||
      older.entry.name != newer.name)
    return;
  older.superseded = true;
  older.entry = newer;
  older.hold = Files(tree.client).hold(newer.file());
  older.shown_size = older.shown_size.value_or(had.size);
  if (!tree.kernel_cache.drop_pages(older, *older.shown_size, 0, tree.client.deadline())) return;
  older.shown_size.reset();
  tree.kernel_cache.lengthen(older, last->view().back(), tree.client.deadline());
}

void extend_older_versions(Tree& tree, const Inode& opened) {
  if (!opened.parent || opened.unpublished()) return;
  const Entry newer = opened.entry;
  for (const InodeRef& older : tree.inodes.at_name(*opened.parent, newer.name)) {
    extend_merged_log(tree, older, newer);
    extend_saved_file(tree, *older, newer);
  }
}

// The log's saved version, once that has all the lines of this mount. Nothing if it cannot have them.
std::optional<Entry> saved_with_own_lines(Tree& tree, const Inode& log) {
  const Place place = {log.parent, log.entry.name};
  if (!place.parent || tree.outputs.covers(place)) return std::nullopt;
  tree.drafts.wait_for_closes();
  for (const InodeRef& other : tree.inodes.at_name(*place.parent, place.name)) {
    if (other->unpublished() && other->writing->writers.is_log() && !tree.drafts.publish_so_far(other))
      return std::nullopt;
  }
  const auto found = tree.read([&](const Client& client) {
    return tree.committer.lookup(client, place.parent->entry.capability, place.name);
  });
  std::optional<Entry> entry = found ? found->value : std::nullopt;
  if (!entry || entry->kind != EntryKind::file || Inodes::serial_of(*place.parent, *entry) != log.serial)
    return std::nullopt;
  entry->name = place.name;
  return entry;
}

void follow_log(Tree& tree, Inode& follower) {
  if (!follower.follows_log || follower.handles == 0 || follower.writing) return;
  const std::optional<Entry> newer = saved_with_own_lines(tree, follower);
  if (!newer) return;
  // A log that has changed without growing has been started afresh.
  if (newer->version > follower.entry.version && newer->size <= follower.entry.size &&
      !newer->capability.same_object(follower.entry.capability))
    follower.follows_log = false;
  extend_saved_file(tree, follower, *newer);
}

// A file that is locked keeps its number, by which its programs know that they have locked the right one.
bool is_left_behind(Tree& tree, pid_t thread, const Inode& opened) {
  if (!opened.parent || opened.superseded || thread == 0) return false;
  const std::vector<InodeRef> versions = tree.inodes.at_name(*opened.parent, opened.entry.name);
  const auto is_stuck = [&](const InodeRef& older) {
    const Writing* writing = older->writing.get();
    const bool is_merged = writing != nullptr && writing->origin == Origin::merged;
    const bool differs =
        opened.unpublished() ||
        (is_merged ? !writing->same_lines ||
                         !writing->same_lines->file.capability.same_object(opened.entry.capability)
                   : !older->entry.capability.same_object(opened.entry.capability));
    return older->id < opened.id && older->number == opened.number && differs && !older->follows_log &&
           std::ranges::count(older->readers, thread, opener_in) > 0;
  };
  return std::ranges::any_of(versions, is_stuck) && std::ranges::none_of(versions, &Inode::was_locked);
}

}  // namespace

void catch_up(Tree& tree, Inode& log) {
  tree.drafts.logs().wait_for_others_lines(log);
  follow_log(tree, log);
}

InodeRef inode_for_follower(Tree& tree, pid_t thread, Inode& opened) {
  const Writing* writing = opened.writing.get();
  if (thread == 0 || writing == nullptr || writing->handles == 0 || !writing->has_appended ||
      !writing->writers.is_mappable() || writing->mapped || writing->spoiled() || writing->lost_lock)
    return nullptr;
  const std::optional<Entry> saved = saved_with_own_lines(tree, opened);
  if (!saved || !opened.parent || opened.entry.name != saved->name) return nullptr;
  let_follow(tree, thread, opened);
  if (!opened.parent) return nullptr;
  InodeRef own = tree.inodes.add(opened.parent, *saved);
  own->number = opened.number;
  own->superseded = own->follows_log = true;
  return own;
}

void let_follow(Tree& tree, pid_t thread, Inode& opened) {
  extend_older_versions(tree, opened);
  // The lookup has given Linux attributes that would last for good.
  if (opened.follows_log) tree.kernel_cache.drop_attributes(opened);
  if (!is_left_behind(tree, thread, opened)) return;
  tree.index.will_change(opened);
  opened.number = Inodes::new_serial(tree.loop);
  tree.inodes.give_serial(opened, opened.serial);
  if (opened.writing) opened.writing->writers.renumber(opened.number);
  tree.kernel_cache.drop_attributes(opened);
}

}  // namespace wick::mount
