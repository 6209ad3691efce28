#include "mount/fuse/followers.h"

#include "mount/drafts/others_lines.h"
#include "mount/fuse/open_files.h"

namespace wick::mount {
namespace {

bool may_follow(const Inode& older, const Entry& newer) {
  return older.handles > 0 && !older.writing && older.entry.serial == newer.serial &&
         older.entry.version < newer.version && older.entry.size < newer.size;
}

bool is_merged_and_saved(const Inode& log) {
  return log.writing && log.writing->origin == Origin::merged && log.writing->is(DraftState::saved);
}

void extend_merged_log(Tree& tree, Inode& log, const Entry& newer) {
  const auto is_behind = [&] {
    return is_merged_and_saved(log) && log.writing->same_lines && log.entry.serial == newer.serial &&
           log.writing->same_lines->file.size < newer.size;
  };
  if (is_behind()) {
    const auto turn = take_turn(tree.loop, log);
    if (is_behind()) note_others_lines(tree.client, log, newer.file(), newer.file());
  }
  catch_up(tree, log);
}

void extend_saved_file(Tree& tree, Inode& older, const Entry& newer) {
  const File had = older.entry.file();
  if (!may_follow(older, newer) || !starts_with(tree.client, newer.file(), had).value_or(false)) return;
  const auto grow = [&]() -> Result<std::optional<uint64_t>> {
    if (!may_follow(older, newer) || older.entry.capability != had.capability ||
        older.entry.name != newer.name)
      return std::nullopt;
    older.superseded = true;
    older.entry = newer;
    older.hold = Files(tree.client).hold(newer.file());
    return had.size;
  };
  std::ignore = tree.kernel_turns.change_bytes(older, tree.client.deadline(), grow);
}

void extend_older_versions(Tree& tree, const Inode& opened) {
  if (!opened.parent || opened.unpublished()) return;
  const Entry newer = opened.entry;
  for (const InodeRef& older : tree.inodes.at_name(*opened.parent, newer.name)) {
    extend_merged_log(tree, *older, newer);
    extend_saved_file(tree, *older, newer);
  }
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
    return older->id < opened.id && older->number == opened.number && differs &&
           std::ranges::count(older->readers, thread, opener_in) > 0;
  };
  return std::ranges::any_of(versions, is_stuck) && std::ranges::none_of(versions, &Inode::was_locked);
}

}  // namespace

// The lines go below `appended_from`, so the log's own are saved first. Its writers wait, as for any save.
void catch_up(Tree& tree, Inode& log) {
  const auto has_unshown = [&] {
    return log.writing && log.writing->same_lines && !log.writing->same_lines->unshown.empty();
  };
  if (!has_unshown()) return;
  const auto show = [&]() -> Result<std::optional<uint64_t>> {
    if (has_unshown()) WICK_TRY(tree.drafts.publish_so_far_in_turn(log));
    return has_unshown() && is_merged_and_saved(log) ? show_others_lines(log) : std::nullopt;
  };
  std::ignore = tree.kernel_turns.change_bytes(log, tree.client.deadline(), show);
}

void let_follow(Tree& tree, pid_t thread, Inode& opened) {
  extend_older_versions(tree, opened);
  if (!is_left_behind(tree, thread, opened)) return;
  tree.index.will_change(opened);
  opened.number = Inodes::new_serial(tree.loop);
  tree.inodes.give_serial(opened, opened.serial);
  if (opened.writing) opened.writing->writers.renumber(opened.number);
  tree.kernel_cache.drop_attributes(opened);
}

}  // namespace wick::mount
