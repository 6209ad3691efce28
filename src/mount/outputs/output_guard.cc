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
      WICK_TRY(finish_removal(tree, place));
      continue;
    }
    outputs.push_back(place);
  }
  for (const Place& output : outputs) {
    // A rename between an output and another name changes both at once.
    tree.dropped_outputs.note(output, has_old_version(tree, output), changes_others);
    tree.output_times.watch(output);
  }
  if (places.size() == 2 && places.front().parent && !outputs.empty() &&
      outputs.front().key() == places.front().key())
    WICK_TRY(tree.dropped_outputs.before_move_away(outputs.front()));
  return changes_others ? tree.dropped_outputs.before_other_change() : Result<void>();
}

Result<void> note_lookup(Tree& tree, const Place& place, const Inode* found) {
  if (found == nullptr || !found->is(EntryKind::symlink) || !tree.outputs.may_cover(place.name)) return {};
  // It may have come to stand for an output since the task began.
  WICK_TRY(tree.outputs.recognise(place));
  if (!tree.outputs.covers(place)) return {};
  for (const std::string& path : WICK_TRY(tree.outputs.spellings_of(place.path()))) {
    if (tree.outputs.add(path)) tree.outputs.keep_from(tree.index);
  }
  return {};
}

InodeRef hold_symlink(Tree& tree, const Place& output, const std::string& points_to) {
  Entry entry = {.name = output.name, .kind = EntryKind::symlink, .mode = 0777};
  entry.content = points_to;
  entry.size = points_to.size();
  entry.modified = entry.changed = tree.committer.wall_time();
  entry.serial = Inodes::new_serial(tree.loop);
  InodeRef symlink = tree.inodes.add(output.parent, entry);
  tree.inodes.note_own_change(*output.parent, entry.changed);
  tree.drafts.adopt(*symlink);
  symlink->writing->hides_entry = tree.outputs.hides(*output.parent, output.name);
  return symlink;
}

}  // namespace wick::mount
