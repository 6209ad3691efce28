// Linux's cache of this mount's names, kept no staler than the node's own.
//
// Every name that Linux may still believe is recorded with the end of its lease. A change to it waits until
// Linux has been made to drop the name, or until that lease has ended.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/name_cache.h"
#include "mount/clock_jumps.h"
#include "mount/inodes.h"
#include "mount/sleepers.h"
#include "wick/linux_loop.h"

namespace wick::mount {

class KernelCache final : public NameWatcher {
 public:
  KernelCache(LinuxLoop& loop, Inodes& inodes, const Processes& processes,
              std::shared_ptr<fuse_session> session, bool checks_search);

  // Whether a directory's search bit binds the mount's user.
  bool checks_search() const { return checks_search_; }

  // Call it before the reply that gives Linux the name, or its absence.
  void record(pid_t thread, const InodeRef& parent, const std::string& name, Instant fresh_until,
              bool directory);
  bool holds(const Inode& parent, const std::string& name) const;
  static Instant holds_any_until(const Inode& parent);

  void heard_from(pid_t thread) { sleepers_.heard_from(thread); }
  // Linux before 6.2 cannot, so a change to a directory's name waits for its timeout there.
  void set_can_expire(bool can) { can_expire_ = can; }

  void drop(const Port& port, uint64_t object, std::string_view name) override;
  // For a change of this mount's that Linux does not know to be a change of the name. Blocks.
  void drop(const Inode& parent, std::string_view name);
  // For a change that Linux asked for, and so has applied to `parent` but not to its other inodes. Blocks.
  void changed(const InodeRef& parent, const std::string& name);

  // Drops all of a directory's names, and gives none from before. Blocks.
  void clear(const InodeRef& directory);

  // Linux keeps inodes until its own memory runs short. Past the limit, this has it give some back.
  void limit_inodes(size_t limit);

  // Gives Linux a file's first pages, to save it asking. No read of that file may be in hand.
  void push_pages(const Inode& inode, std::string_view bytes);

  // For a write that went past the pages: Linux 6.1 keeps the old ones. Blocks.
  Result<void> drop_pages(const Inode& inode, off_t offset, size_t size, Instant deadline);

  // Marks a request during which Linux may hold the directory's lock.
  auto lock_held(const InodeRef& parent) {
    if (parent->directory) ++parent->directory->requests;
    return Finally([this, parent] {
      if (parent->directory && --parent->directory->requests == 0) unlocked_.notify_all();
    });
  }

 private:
  struct Batch {
    bool expire_only = false;
    std::vector<std::string> names;
    Instant until = {};
  };

  void drop_from(const InodeRef& parent, std::string_view name);
  void drop_from_all(const std::vector<InodeRef>& parents, std::string_view name);
  bool send(const InodeRef& parent, const Batch& batch);
  bool in_use(const Inode& parent, const std::string& name) const;
  void sweep();

  LinuxLoop& loop_;
  Inodes& inodes_;
  std::shared_ptr<fuse_session> session_;
  bool checks_search_;
  std::vector<std::weak_ptr<Inode>> recorded_;  // The directories that have cached names.
  Duration time_suspended_;
  Sleepers sleepers_;
  bool can_expire_ = false;
  Instant next_eviction_ = {};
  Signal unlocked_;
  Timer sweeper_;
  ClockJumps clock_jumps_;
  Threads threads_;
};

}  // namespace wick::mount
