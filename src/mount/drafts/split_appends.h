// Keeps an append whole that Linux sends as two writes.
//
// A write through Linux's pages is cut at the end of its first page, unless Linux has that page. If a save
// came between the halves, another machine's line would go there. So an append that ends with its first page
// keeps the inode's turn and hands it to the next write, and whoever else wants the turn comes after both.
#pragma once

#include <map>

#include "mount/drafts/processes.h"
#include "mount/drafts/releases.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

class SplitAppends {
 public:
  SplitAppends(const Processes& processes, Releases& releases)
      : processes_(processes), releases_(releases), watches_(processes.loop()) {}

  // Whether such a write may be the first half of a longer one.
  static bool may_go_on(uint64_t offset, size_t size);

  // Keeps the turn until the next write, or until the thread's call is known to have ended.
  void keep_turn(Inode& inode, pid_t thread, Semaphore::Held turn);
  // The inode's turn, if it was being kept.
  Semaphore::Held take_back(const Inode& inode);
  // The thread has made another call, so it is not in the middle of a write.
  void heard_from(pid_t thread);

 private:
  struct Kept {
    InodeRef inode;
    pid_t thread = 0;
    uint64_t number = 0;
    Semaphore::Held turn;
  };

  void watch(uint64_t id, pid_t thread, uint64_t number);

  const Processes& processes_;
  Releases& releases_;
  std::map<uint64_t, Kept> kept_;  // By the inode's id.
  uint64_t count_ = 0;
  Threads watches_;
};

}  // namespace wick::mount
