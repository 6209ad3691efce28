// Linux's cache of this mount's names, kept no staler than the node's own.
//
// Every name that Linux may still believe is recorded with the end of its lease. A change to it waits until
// Linux has been made to drop the name, or until that lease has ended. `LateReplies` puts that end off for as
// long as Linux may yet apply a reply that gave it the name.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/names/name_cache.h"
#include "mount/freshness/clock_jumps.h"
#include "mount/freshness/late_replies.h"
#include "mount/freshness/page_fills.h"
#include "mount/fuse/inodes.h"
#include "platform/clock_stops.h"
#include "wick/linux_loop.h"

namespace wick::mount {

inline constexpr Duration kChangingFor = 1s;

class KernelCache final : public NameWatcher {
 public:
  KernelCache(Leases& leases, Inodes& inodes, const Processes& processes,
              std::shared_ptr<fuse_session> session, bool checks_search);

  // Whether a directory's search bit binds the mount's user.
  bool checks_search() const { return checks_search_; }

  // Call it before the reply that gives Linux the name, or its absence.
  void record(pid_t thread, const InodeRef& parent, const std::string& name, Instant fresh_until,
              const InodeRef& inode);
  void record_attributes(pid_t thread, const InodeRef& directory, Instant fresh_until);
  // For a rename, with which Linux moves the timeout that it holds.
  void moved(const Place& from, const Place& to);
  bool holds(const Inode& parent, const std::string& name) const;
  // Linux cannot drop a name while a request in its directory is in progress, and that request may be waiting
  // at the servers for the very change that needs the drop. Both would then wait for the name's timeout. So
  // Linux gets no timeout for a name that has changed lately, nor for an absent name where this mount is
  // making names.
  void expect_change(const Inode& parent, const std::string& name);
  bool expects_change(const Inode& parent, const std::string& name, bool absent) const;
  // Notes a lookup from Linux. If it had cached the name as absent, it has now dropped that.
  void asked_for(const Inode& parent, const std::string& name);
  static Instant holds_any_until(const Inode& parent);

  LateReplies& late_replies() { return late_replies_; }
  // Linux before 6.2 cannot, so a change to a directory's name waits for its timeout there.
  void set_can_expire(bool can) { can_expire_ = can; }

  void drop(const Port& port, uint64_t object, std::string_view name) override;
  // Drops a name after a change by this mount that Linux does not know to affect it. Blocks.
  void drop(const Inode& parent, std::string_view name);
  // As `drop`, for a change that was made through this file. Linux keeps the name if it has it for that very
  // inode. Otherwise this blocks, unless the file has been released: no call awaits that, and the next one
  // may hold the directory's lock while it waits for the release.
  void changed_through(const Inode& file);
  // For a change that Linux asked for, and so has applied to `parent` but not to its other inodes. Blocks.
  void changed(const InodeRef& parent, const std::string& name);

  // Drops all of a directory's names, and gives none from before. Blocks.
  void clear(const InodeRef& directory);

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
  struct Batch {
    bool expire_only = false;
    std::vector<std::string> names;
    Instant until = {};
    bool of_absence = false;  // It has one name, which Linux may give up by itself.

    bool has(const std::string& name) const { return std::ranges::count(names, name) > 0; }
  };

  void note(const InodeRef& parent, const std::string& name, CachedName given);
  void prolong(const Place& place, const Inode* inode, Instant until);
  void drop_from(const InodeRef& parent, std::string_view name);
  void drop_from_all(const std::vector<InodeRef>& parents, std::string_view name);
  bool send(const InodeRef& parent, const Batch& batch);
  bool in_use(const Inode& parent, const std::string& name) const;
  void sweep(bool clock_stopped = false);

  LinuxLoop& loop_;
  Inodes& inodes_;
  std::shared_ptr<fuse_session> session_;
  PageFills fills_{loop_, fuse_session_fd(session_.get())};
  bool checks_search_;
  std::vector<std::weak_ptr<Inode>> recorded_;  // The directories that have cached names.
  Duration time_suspended_;
  bool can_expire_ = false;
  Instant next_eviction_ = {};
  Signal unlocked_;
  Timer sweeper_;
  ClockJumps clock_jumps_;
  ClockStopWatch clock_stop_{loop_, [this](const ClockStop&) { sweep(true); }};
  LateReplies late_replies_;
  Threads threads_;
};

}  // namespace wick::mount
