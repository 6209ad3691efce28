// Rule 3: publishes the open logs as they grow.
#pragma once

#include "mount/drafts/publisher.h"

namespace wick::mount {

class Drafts;

class GrowingLogs {
 public:
  GrowingLogs(Loop& loop, Drafts& drafts, Publisher& publisher)
      : loop_(loop), drafts_(drafts), publisher_(publisher), watch_(loop) {}

  // Looks at the open drafts now and then, until there are none.
  void watch();
  // Gives an error only if the log may yet be saved. Blocks, and takes the inode's turn.
  Result<void> publish_so_far(const InodeRef& inode);
  // The same, for a caller that has the turn.
  Result<void> publish_in_turn(Inode& inode);

 private:
  Loop& loop_;
  Drafts& drafts_;
  Publisher& publisher_;
  Threads watch_;
};

}  // namespace wick::mount
