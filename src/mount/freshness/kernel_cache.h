// What Linux caches of this mount: inodes, and files' attributes and pages.
//
// It may keep no name, absence or directory's attributes that can change. A timeout starts only when the
// asking thread runs again, which can be after any lease has ended, and a reply cannot be called back.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/names/name_cache.h"
#include "mount/files/inodes.h"
#include "mount/freshness/page_fills.h"
#include "mount/fuse/fuse.h"
#include "wick/linux_loop.h"

namespace wick::mount {

class KernelCache final : public NameWatcher {
 public:
  KernelCache(LinuxLoop& loop, Inodes& inodes, std::shared_ptr<fuse_session> session)
      : loop_(loop), inodes_(inodes), session_(std::move(session)) {}

  // Linux has no copy to drop. The mount watches only so that its node takes leases.
  void drop(const Port& /*port*/, uint64_t /*object*/, std::string_view /*name*/) override {}

  // Linux keeps inodes until its own memory runs short. Past the limit, this has it give some back.
  void limit_inodes(size_t limit);

  // Never blocks: without a range of pages, this takes no lock.
  void drop_attributes(const Inode& inode) {
    fuse_lowlevel_notify_inval_inode(session_.get(), inode.id, -1, 0);
  }

  // Gives Linux pages of a file, from any system thread. No read of that file may be in progress.
  void push_pages(const Inode& inode, std::string_view bytes, uint64_t offset = 0);

  PageFills& fills() { return fills_; }

  // Has Linux take this size if it knew a smaller one, by storing the last byte. Blocks.
  void lengthen(const Inode& inode, uint64_t size, char last, Instant deadline);

  // Linux first sends those that are dirty. Blocks.
  Result<void> drop_pages(const Inode& inode, off_t offset, size_t size, Instant deadline);

  // Marks a request during which Linux may hold the directory's lock.
  auto lock_held(const InodeRef& parent) {
    if (parent->directory) ++parent->directory->requests;
    return Finally([this, parent] {
      if (parent->directory && --parent->directory->requests == 0) unlocked_.notify_all();
    });
  }

 private:
  void evict(const InodeRef& parent, std::vector<std::string> names);

  LinuxLoop& loop_;
  Inodes& inodes_;
  std::shared_ptr<fuse_session> session_;
  PageFills fills_{loop_, fuse_session_fd(session_.get())};
  Instant next_eviction_ = {};
  Signal unlocked_{loop_};
  Threads threads_{loop_};
};

}  // namespace wick::mount
