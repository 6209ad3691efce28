// Publishes open logs, and other files that have only grown, while they are written. It also shows a log's
// readers what other machines have added.
#pragma once

#include <set>

#include "mount/files/publisher.h"
#include "mount/files/turns.h"

namespace wick::mount {

class Drafts;

class GrowingLogs {
 public:
  GrowingLogs(const Client& client, Drafts& drafts, Publisher& publisher, Turns& turns)
      : client_(client), drafts_(drafts), publisher_(publisher), turns_(turns) {}

  // Looks at the open drafts now and then, until there are none.
  void watch();
  // Gives an error only if the log may yet be saved. Blocks, and takes the inode's turn.
  Result<void> publish_so_far(const InodeRef& inode);

  // Adds any unshown lines in the background, since that needs a turn in Linux, which the caller may be
  // holding up.
  void show_others_lines_soon(const InodeRef& log);
  // Blocks while that goes on, but not for long, for the same reason.
  void wait_for_others_lines(const Inode& log);

 private:
  Result<void> publish_in_turn(Inode& inode);

  Client client_;
  Loop& loop_ = client_.session.loop();
  Drafts& drafts_;
  Publisher& publisher_;
  Turns& turns_;
  std::set<uint64_t> showing_;  // The ids of inodes.
  Signal shown_{loop_};
  Threads shows_{loop_};
  Threads watch_{loop_};
};

}  // namespace wick::mount
