// The checks with which a task's outputs commit as if it still held every lock under which it changed them.
//
// Others go on seeing the old version until the task ends, so even tasks that take turns build on the same
// one. An output therefore replaces only the version that the task saw inside a shared bracket, and only the
// one that it read last, unless it merely appends.
#pragma once

#include "mount/drafts/output_looks.h"

namespace wick::mount {

class OutputUpdates {
 public:
  explicit OutputUpdates(Tree& tree) : tree_(tree) {}

  void begin();
  // Call it before the held drafts are named, and `OutputClaims::end` afterwards. Waits for their locks,
  // fails if one comes too late already, and gives the others their conditions. Blocks.
  Result<void> guard();
  // Makes `guard` fail instead of waiting for a lock.
  void give_up_waiting() { may_wait_ = false; }

 private:
  Result<void> check(Inode& draft);
  Result<uint64_t> hold_chain(const Place& symlink);

  Tree& tree_;
  Instant began_ = {};
  bool may_wait_ = true;
};

}  // namespace wick::mount
