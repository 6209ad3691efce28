#include "mount/outputs/output_guard.h"

namespace wick::mount {
namespace {

bool has_old_version(const Tree& tree, const Place& place) {
  const auto is_saved = [](const InodeRef& inode) {
    return (inode->is(EntryKind::file) || inode->is(EntryKind::symlink)) && inode->entry.version != 0;
  };
  return tree.outputs.hides(*place.parent, place.name) ||
         std::ranges::any_of(tree.inodes.at_name(*place.parent, place.name), is_saved);
}

// A removed output whose folder has been moved is no output any more. Left hidden, its name would hide the
// next file there too, and lose it at the job's end.
Result<void> finish_removal(Tree& tree, const Place& place) {
  if (!tree.outputs.hides_file(place)) return {};
  tree.drafts.wait_for_releases();
  return tree.outputs.remove_hidden(place.path());
}

// Publishing it changes nothing then, and lets the task see the other machine's lines.
Result<void> join_others_log(Tree& tree, const Place& place) {
  const InodeRef log = tree.inodes.unpublished(*place.parent, place.name);
  if (!log || !tree.drafts.awaits_first_line(*log) ||
      !WICK_TRY(tree.committer.lookup(tree.client, directory_of(place), place.name)).value)
    return {};
  tree.drafts.wait_for_closes();
  const auto turn = take_turn(tree.loop, *log);
  if (tree.drafts.awaits_first_line(*log)) tree.drafts.stop_holding(*log);
  return {};
}

}  // namespace

Result<void> guard_outputs(Tree& tree, std::span<const Place> places) {
  std::vector<Place> outputs;
  bool changes_others = false;
  for (const Place& place : places) {
    if (!place.parent) continue;
    if (!tree.outputs.covers(place) || tree.outputs.hides_file(place))
      WICK_TRY(tree.outputs.recognise(place));
    if (!tree.outputs.covers(place)) {
      changes_others = true;
      if (!tree.outputs.is_log(place)) tree.first_looks.forget(place);
      WICK_TRY(finish_removal(tree, place));
      continue;
    }
    outputs.push_back(place);
  }
  for (const Place& output : outputs) {
    WICK_TRY(tree.first_looks.before_change(output));
    // A rename between an output and another name changes both at once.
    tree.dropped_outputs.note(output, has_old_version(tree, output), changes_others);
    tree.output_times.watch(output);
  }
  return changes_others ? tree.dropped_outputs.before_other_change() : Result<void>();
}

// A task that has only touched an output may go on to append to it, and must then see others' lines. So the
// touch counts as having come before their change.
Result<void> before_lookup(Tree& tree, const Place& place) {
  if (tree.outputs.is_log(place)) return join_others_log(tree, place);
  if (!tree.outputs.covers(place) || tree.outputs.is_rewritten(place)) return {};
  const InodeRef touched = tree.inodes.unpublished(*place.parent, place.name);
  const std::optional<Entry> first = tree.first_looks.first_seen(place);
  if (!touched || !first) return {};
  const std::optional<Entry> saved =
      WICK_TRY(tree.committer.lookup(tree.client, directory_of(place), place.name)).value;
  if (has_same_bytes(*first, saved.value_or(Entry()))) return {};
  tree.drafts.wait_for_closes();
  if (!touched->unpublished() || !touched->writing->is(DraftState::held) || tree.outputs.is_rewritten(place))
    return {};
  Inodes::unlink(*touched);
  if (saved && touched->mode_set)
    WICK_TRY(
        tree.committer.change(place.target(), NameChange::SetAttributes{}, {.mode = touched->entry.mode}));
  return {};
}

Result<void> note_lookup(Tree& tree, const Place& place, const Inode* found) {
  if (!tree.outputs.may_cover(place.name)) return {};
  tree.first_looks.looked_up(place, found);
  if (found == nullptr || !found->is(EntryKind::symlink)) return {};
  // It may have come to stand for an output since the task began.
  WICK_TRY(tree.outputs.recognise(place));
  if (!tree.outputs.covers(place)) return {};
  for (const std::string& path : WICK_TRY(tree.outputs.spellings_of(place.path()))) {
    if (tree.outputs.add(path)) tree.outputs.keep_from(tree.index);
  }
  return {};
}

Result<void> before_rewrite(Tree& tree, const Place& place) {
  if (!place.parent || !tree.outputs.may_cover(place.name)) return {};
  const bool was_log = tree.outputs.is_log(place);
  if (was_log) {
    // Its lines so far stay, whatever becomes of the task.
    tree.drafts.wait_for_releases();
    for (const InodeRef& log : tree.inodes.at_name(*place.parent, place.name)) {
      if (log->unpublished()) WICK_TRY(tree.drafts.sync_under_lock(*log));
    }
  }
  tree.outputs.note_rewrite(place);
  return was_log ? guard_outputs(tree, {&place, 1}) : Result<void>();
}

Result<void> before_replacing(Tree& tree, const Place& place) {
  WICK_TRY(before_rewrite(tree, place));
  return tree.old_reads.check_replacing(place);
}

// The servers take a new time for the acceptance of an outdated version, and would get a log's at once.
Result<void> before_touch(Tree& tree, const Place& place) {
  if (!place.parent || !tree.outputs.declares(place) || tree.outputs.is_rewritten(place)) return {};
  return WICK_TRY(tree.dropped_outputs.was_outdated(place)) ? before_rewrite(tree, place) : Result<void>();
}

Result<void> before_write(Tree& tree, const Inode& file, const Write& write) {
  if (!file.parent || !tree.outputs.may_cover(file.entry.name)) return {};
  if (write.kind != WriteKind::appended) return before_rewrite(tree, {file.parent, file.entry.name});
  tree.outputs.note_append({file.parent, file.entry.name});
  tree.first_looks.note_append(file);
  return {};
}

void before_close(Tree& tree, Inode& file) {
  if (!tree.drafts.may_publish(file) || !file.writing->replaces()) return;
  Result<void> checked = tree.old_reads.check({file.parent, file.entry.name});
  if (checked || checked.error().code != Code::io) return;
  const auto turn = take_turn(tree.loop, file);
  if (tree.drafts.may_publish(file))
    tree.drafts.failures().spoil(file, DraftState::failed, std::move(checked).error());
}

InodeRef hold_symlink(Tree& tree, const Place& output, const std::string& points_to) {
  Entry entry = {.name = output.name, .kind = EntryKind::symlink, .mode = 0777};
  entry.content = points_to;
  entry.size = points_to.size();
  entry.modified = entry.changed = tree.committer.wall_time();
  entry.serial = Inodes::new_serial(tree.loop);
  tree.outputs.note_rewrite(output);
  InodeRef symlink = tree.inodes.add(output.parent, entry);
  tree.inodes.note_own_change(*output.parent, entry.changed);
  tree.drafts.adopt(*symlink);
  symlink->writing->hides_entry = tree.outputs.hides(*output.parent, output.name);
  return symlink;
}

}  // namespace wick::mount
