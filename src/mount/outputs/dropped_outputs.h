// A failed task's declared outputs are dropped, but its other changes stay. One of those may be a stamp,
// which tells a later task that the output has been made. So before any such change, the output's name is
// marked as *outdated* at the servers. The mark fails any task that does not write it afresh.
#pragma once

#include <map>
#include <set>
#include <span>

#include "mount/files/inodes.h"
#include "wick/threads.h"

namespace wick::mount {

struct Tree;

class DroppedOutputs {
 public:
  DroppedOutputs(Tree& tree, Loop& loop) : tree_(tree), turn_(loop, 1) {}

  // For an output that may be about to change. With `now`, it counts as changed already.
  void note(const Place& output, bool has_old_version, bool now);
  // A symlink that this task has made is a new version, even with an old one's target and time.
  void note_new_symlink(const Inode& symlink);
  // Whether the name had the mark before this task could give it one. Blocks.
  Result<bool> was_outdated(const Place& output);
  // Fails if one of these held drafts is its name's outdated version, or an edit of that. Blocks.
  Result<void> check_afresh(std::span<const InodeRef> held);
  // Before a change to any other name. Blocks. If it fails, so do the job and all its later changes.
  Result<void> before_other_change();
  // Also covers stamps that came before the output, and versions that others have saved since the mark.
  // Blocks, but not for long.
  void after_failure();

 private:
  struct Output {
    Place place;
    bool has_old_version = false;
    bool changed = false;
    bool marked = false;
    std::optional<bool> was_outdated;  // Before this task marked it.
  };

  bool has_changed(const Output& output) const;
  Result<bool> was_outdated(Output& output);
  Result<void> mark_one(const Client& client, Output& output, bool has_failed);
  Result<void> mark(const Client& client, bool has_failed);

  Tree& tree_;
  std::map<PlaceKey, Output> outputs_;
  std::set<uint64_t> new_symlinks_;  // Their serials.
  bool others_changed_ = false;
  Semaphore turn_;
};

}  // namespace wick::mount
