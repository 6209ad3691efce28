#include "mount/outputs/moved_inputs.h"

#include "client/claims/claimant.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"

namespace wick::mount {
namespace {

// Beyond this, a failed job may leave a temporary file.
constexpr size_t kMostTracked = 1 << 16;

WayBack way_back_to(const Inode& directory, Loop& loop) {
  WayBack way = {.id = random_claim_id(loop)};
  const Inode* above = &directory;
  for (; above->parent && way.folders.size() < kLongestWayBack; above = above->parent.get())
    way.folders.push_back({above->entry.name, above->entry.mode});
  way.root = above->entry.capability;
  std::ranges::reverse(way.folders);
  return way;
}

}  // namespace

void MovedInputs::note_made(const Inode& file) {
  if (tree_.processes.for_job() && made_.size() < kMostTracked) made_.insert(file.serial);
}

bool MovedInputs::is_moved_by(const Place& from, const Place& to) const {
  if (!tree_.outputs.covers(to) || tree_.outputs.covers(from)) return false;
  return std::ranges::any_of(tree_.inodes.at_name(*from.parent, from.name), [&](const InodeRef& inode) {
    return (inode->is(EntryKind::file) || inode->is(EntryKind::symlink)) && inode->entry.version != 0 &&
           !made_.contains(inode->serial);
  });
}

// The move is noted before it is sent, since its outcome may be unknown. Settling one that never happened
// does nothing.
Result<NameOptions> MovedInputs::begin_move(const Place& from, const InodeRef& file) {
  if (moves_.size() >= kMostMoves)
    return fail(Code::no_space, "the task has moved too many files onto outputs");
  const std::optional<Entry> entry = WICK_TRY(tree_.committer.current(from.target()));
  if (!entry) return fail(Code::not_found);
  if (entry->serial != file->entry.serial || entry->capability.object != file->entry.capability.object)
    return fail(Code::version_conflict, "another machine has just replaced it");
  // The condition keeps two tasks from both taking one file.
  NameOptions options = {.if_version = entry->version, .renamed = true};
  options.way_back = way_back_to(*from.parent, tree_.loop);
  const MoveId id = {group_of(directory_of(from).object), options.way_back->id};
  moves_.push_back({id, file});
  file->writing->settles.push_back(id);
  return options;
}

void MovedInputs::note_move_away(const Inode& file) {
  const auto is_it = [&](const Move& move) { return move.file.get() == &file; };
  if (made_.size() < kMostTracked && std::ranges::none_of(moves_, is_it))
    made_.insert(file.writing->own_serial.value_or(file.serial));
}

void MovedInputs::settle_with(std::span<const InodeRef> outputs) {
  const auto declared = std::ranges::find_if(outputs, [&](const InodeRef& inode) {
    return tree_.outputs.covers({inode->parent, inode->entry.name});
  });
  if (moves_.empty() || declared == outputs.end()) return;
  for (const InodeRef& inode : outputs) inode->writing->settles.clear();
  for (const Move& move : moves_) (*declared)->writing->settles.push_back(move.id);
}

}  // namespace wick::mount
