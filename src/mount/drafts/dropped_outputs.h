// A failed task's declared outputs are dropped, but its other changes stay. One of those may be a stamp,
// which tells a later task that the output has been made. So before any such change, the output's old version
// is marked as *outdated* at the servers. The mark goes with that version, and fails any task that leaves it
// in place.
#pragma once

#include <map>

#include "mount/fuse/inodes.h"
#include "wick/threads.h"

namespace wick::mount {

struct Tree;

class DroppedOutputs {
 public:
  DroppedOutputs(Tree& tree, Loop& loop) : tree_(tree), turn_(loop, 1) {}

  // For an output that has an old version, and may be about to change. With `now`, it counts as changed
  // already.
  void note(const Place& output, bool now);
  // Before a change to any other name. Blocks. If it fails, so do the job and all its later changes.
  Result<void> before_other_change();
  // Also covers stamps that came before the output, and versions that others have saved since the mark.
  // Blocks, but not for long.
  void after_failure();

 private:
  struct Output {
    Place place;
    bool changed = false;
    bool marked = false;
  };

  bool has_changed(const Output& output) const;
  Result<void> mark(const Client& client);

  Tree& tree_;
  std::map<PlaceKey, Output> outputs_;
  bool others_changed_ = false;
  Semaphore turn_;
};

}  // namespace wick::mount
