#include "mount/drafts/moved_inputs.h"

#include "client/claims/claimant.h"
#include "mount/drafts/patience.h"
#include "mount/tree.h"
#include "protocol/claim_limits.h"

namespace wick::mount {
namespace {

// Beyond this, a failed job may leave a temporary file.
constexpr size_t kMostTracked = 1 << 16;
constexpr size_t kCallsAtOnce = 16;

MoveId id_of(const FileToPutBack& old) { return {group_of(old.directory.object), old.way_back.id}; }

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
  if (!tree_.outputs.empty() && made_.size() < kMostTracked) made_.insert(file.serial);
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
  const FileToPutBack old = {directory_of(from), *entry, way_back_to(*from.parent, tree_.loop),
                             entry->capability};
  moves_.push_back({old, file});
  // The condition keeps two tasks from both taking one file.
  NameOptions options = {.if_version = entry->version, .renamed = true};
  if (!tree_.client.login.fence) return options;
  file->writing->settles.push_back(id_of(old));
  options.way_back = old.way_back;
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
  if (moves_.empty() || !tree_.client.login.fence || declared == outputs.end()) return;
  for (const InodeRef& inode : outputs) inode->writing->settles.clear();
  for (const Move& move : moves_) (*declared)->writing->settles.push_back(id_of(move.old));
}

// If the name has been used again, or the servers cannot be reached, the file is in that name's history.
void MovedInputs::put_back() {
  if (tree_.client.login.fence) return;
  // One that has a version has been moved on from the output and saved there, or was never moved.
  std::set<const Inode*> seen;
  std::ranges::reverse(moves_);
  std::erase_if(moves_, [&](const Move& move) {
    return move.file->entry.version != 0 || !seen.insert(move.file.get()).second;
  });
  const Client client = {.session = tree_.client.session,
                         .login = tree_.client.login,
                         .timeout = kPatienceWithOutputs,
                         .finish_by = tree_.loop.now() + kPatienceWithOutputs};
  std::ignore = parallel_for(tree_.loop, moves_.size(), kCallsAtOnce, [&](size_t index) {
    std::ignore = wick::put_back(client, moves_[index].old, {});
    return Result<void>();
  });
}

}  // namespace wick::mount
