// Uploads a job's closed drafts while it carries on, so that little is left to send with their names.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "mount/files/publisher.h"

namespace wick::mount {

class EarlyUploads {
 public:
  EarlyUploads(Loop& loop, Publisher& publisher);

  // Starts on a large draft now, and on a small one if it is still unpublished in a moment. Never blocks.
  void add(const InodeRef& inode);
  void start_all() { start_those_due(kNever); }
  // For a draft that is about to be written again.
  void cancel(const Inode& inode) { running_.erase(&inode); }
  // Blocks until each has an upload.
  Result<void> finish(std::span<const InodeRef> drafts);

 private:
  struct Waiting {
    std::weak_ptr<Inode> inode;
    Instant due;
  };

  void start(const InodeRef& inode);
  void start_those_due(Instant by);

  Loop& loop_;
  Publisher& publisher_;
  std::deque<Waiting> waiting_;
  Semaphore room_;
  Timer timer_;
  std::map<const Inode*, Threads> running_;  // One that has ended stays until the timer next runs.
};

}  // namespace wick::mount
