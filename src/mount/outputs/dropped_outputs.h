// A failed task's declared outputs are dropped, but its other changes stay. One of those may be a stamp,
// which tells a later task that the output has been made. So before any such change, the output's name is
// marked as *outdated* at the servers. The mark fails any task that leaves the output as it is.
#pragma once

#include <map>
#include <span>

#include "mount/fuse/inodes.h"
#include "mount/prefetch/command_line.h"
#include "wick/threads.h"

namespace wick::mount {

struct Tree;

class DroppedOutputs {
 public:
  DroppedOutputs(Tree& tree, Loop& loop) : tree_(tree), turn_(loop, 1) {}

  // Says which command the marks are of. Its later success clears them.
  void begin(const CommandLine& command);
  // For an output that may be about to change. With `now`, it counts as changed already.
  void note(const Place& output, bool has_old_version, bool now);
  // Before an output is renamed, which gives it this task's own mark. Blocks.
  Result<void> before_move_away(const Place& output);
  // Fails if one of these is only its name's outdated version, which the task has moved away and back.
  Result<void> check_not_moved_back(std::span<const InodeRef> outputs) const;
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
    uint64_t outdated_file = 0;  // The version that the task has moved away, if it was outdated then.
  };

  bool has_changed(const Output& output) const;
  bool may_outlive_loss(const Output& output) const;
  InodeRef log_at(const Place& place) const;
  Result<void> mark_one(const Client& client, Output& output);
  Result<void> mark(const Client& client, bool has_failed);

  Tree& tree_;
  std::map<PlaceKey, Output> outputs_;
  bool others_changed_ = false;
  Semaphore turn_;
};

}  // namespace wick::mount
