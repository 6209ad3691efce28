// An `flock` in a bound tree is taken through the job's own mount, so that it holds across the cluster.
//
// It ends with its open file, of which Linux tells nothing here. So the sandbox puts a *mark* on that: a lock
// of one far byte, which Linux keeps by itself and removes at the last close. The mount looks for the marks
// that have gone.
#pragma once

#include "mount/fuse/request.h"
#include "mount/sealed/bindings.h"

namespace wick::mount {

class BoundLocks {
 public:
  BoundLocks(Tree& tree, Bindings::Order order);

  // `inode` is the file on the job's own mount. Never blocks.
  void set(std::unique_ptr<Request> request, InodeRef inode, uint64_t owner, int how);
  // Blocks.
  void release_closed();

 private:
  struct OpenFile {
    InodeRef inode;
    uint64_t handle = 0;
    off_t mark = 0;
    Descriptor probe;  // Another open file of the same inode.
  };

  static bool is_closed(const OpenFile& file);
  // 0 if the file cannot be marked.
  uint64_t handle_for(pid_t thread, const InodeRef& inode, uint64_t owner);

  Tree& tree_;
  Bindings::Order order_;
  std::map<uint64_t, OpenFile> files_;  // By owner, which Linux reuses after a close.
  Semaphore turn_;
  Threads watcher_;
  Threads threads_;
};

}  // namespace wick::mount
