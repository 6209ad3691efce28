// `flock` and `fcntl` locks, across the cluster. A lock belongs to the file's stored inode number.
//
// Linux tells a mount of no `fork`, so nobody knows who has inherited a lock. Locking and unlocking therefore
// act on all the machine's files but others' private ones. A loss fences the whole attempt in a job, and
// otherwise the *takers* and their descendants: whoever has opened, locked or unlocked that descriptor.
// Those who are found to have it open count too, as heirs.h says.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "client/claims/file_lock.h"
#include "client/connect/lock_notes.h"
#include "mount/files/inodes.h"
#include "mount/files/releases.h"
#include "mount/fuse/processes.h"
#include "mount/fuse/request.h"
#include "mount/locks/deadlocks.h"
#include "mount/locks/heirs.h"
#include "mount/locks/lock_listeners.h"

namespace wick::mount {

struct Tree;

struct LockCall {
  FileLock::Kind kind = proto::LockRequest::FCNTL;
  FileLock::Owner owner = 0;
  uint64_t handle = 0;
  LockRange range = {};
  bool waits = false;
  std::string_view success = {};  // The reply that says so.
};

LockCall flock_call(FileLock::Owner owner, uint64_t handle, int how);

class Locks {
 public:
  explicit Locks(Tree& tree);
  ~Locks();

  // These three answer the request.
  Result<void> set(Request& request, const InodeRef& inode, const LockCall& call);
  Result<void> test(Request& request, const InodeRef& inode, const LockCall& call);
  // For `kConfirmLocks`. In an outage, a lock that is not known to be lost stands.
  Result<void> confirm(Request& request, const Inode& inode);
  // For `kReportLocks`.
  Result<void> add_listener(Request& request, int descriptor);

  // Each runs the rest of Linux's request, and then ends the locks that go with it. A close of any
  // descriptor ends its process's `fcntl` locks, and a release ends those that were taken through the handle.
  Result<void> flush(Inode& inode, FileLock::Owner owner, pid_t thread, uint64_t handle,
                     const std::function<Result<void>()>& rest);
  Result<void> release(const Inode& inode, uint64_t handle, const std::function<Result<void>()>& rest);

  // For each request: whether its thread has been fenced. Also has the locks in use confirmed, if that is
  // due.
  bool refuses(pid_t thread);
  // Whether its process, or an ancestor, has lost a lock. Never yields.
  bool is_fenced_thread(pid_t thread) const { return loss_of(thread) != nullptr; }
  // For a change that has been made, and may have waited past a loss. If the thread has been fenced, the
  // draft will only go into the history.
  void fence_draft(const Inode& inode, pid_t thread) const;
  // For pages that were written through a mapping. If a lost holder may have done that, this is false, and
  // the draft will only go into the history.
  bool admits_stores(const Inode& inode) const;

 private:
  using OpenDrafts = std::set<std::shared_ptr<Writing>>;
  struct Holder {
    bool covers(const Processes& processes, pid_t process) const;
    bool can_map() const;

    InodeRef inode;
    pid_t process = 0;  // The first to ask.
    std::set<pid_t> takers = {};
    std::map<uint64_t, LockRanges> handles = {};  // What has been taken through each.
    std::map<pid_t, std::shared_ptr<LockNote>> notes =
        {};                                       // For each taker, while it has an exclusive range.
    std::optional<Error> dropped = std::nullopt;  // Why what it wrote under the lock will not be published.
    ReportedUses reported = {};
  };
  // Its processes are fenced until its handles have been released.
  struct LostHolder : Holder {
    OpenDrafts mappable;
    mutable Heirs heirs;
  };
  struct LockedFile {
    LockedFile(Locks& locks, uint64_t serial, FileLock::Kind kind);

    FileLock::Kind kind;
    Releases unlocks;
    FileLock lock;
    std::map<FileLock::Owner, Holder> holders;
    Instant last_used;
  };
  using File = std::shared_ptr<LockedFile>;
  using Key = std::pair<uint64_t, FileLock::Kind>;
  // The most that the holder keeps, if it gives anything up.
  using Ending = std::function<std::optional<LockRanges>(FileLock::Kind, FileLock::Owner, const Holder&)>;
  // Whether Linux may have stores to the locked file that it has not sent yet. It sends them before a close.
  enum class Pages : uint8_t { sent, unsent };
  struct Unlock {
    OpenDrafts open;  // When it was asked for.
    Pages pages = Pages::sent;
    bool is_death = false;
  };

  static bool gives_up_exclusive(const LockRanges& held, const LockRanges& kept);
  File file_for(uint64_t serial, FileLock::Kind kind);
  Result<void> take(Request& request, const InodeRef& inode, const LockCall& call);
  std::vector<InodeRef> read_under_locks(pid_t process) const;
  OpenDrafts open_now() const;
  Result<void> end_with(const Inode& inode, pid_t closer, const Ending& ends,
                        const std::function<Result<void>()>& rest);
  void release_idle();

  // In locks_unlocks.cc.
  Result<void> give_up(const File& file, FileLock::Owner owner, const LockRanges& most, const Unlock& unlock);
  Result<void> publish_changes(LockedFile& file, const Holder& holder, const Unlock& unlock);
  Result<void> publish_memory(const LockedFile& file, const Holder& holder, const Unlock& unlock);
  Result<void> publish_journal_at_death(Inode& inode, pid_t thread);

  // In locks_fences.cc.
  static Error lock_lost(const Inode& inode);
  void keep_from_late_naming(const Inode& inode) const;
  void leave_notes(const LockedFile& file, FileLock::Owner owner, Holder& holder);
  void fence(LockedFile& file, const std::vector<FileLock::Owner>& owners);
  std::vector<FileLock::Owner> owners_cut_off(const LockedFile& file);
  std::optional<SoundOpens> sound_opens(const Inode& inode) const;
  bool is_fenced_by(const LostHolder& lost, pid_t process) const;
  const LostHolder* loss_of(pid_t thread) const;
  void lift_fences(uint64_t handle);
  void check_all();

  Tree& tree_;
  Deadlocks deadlocks_;
  LockListeners listeners_;
  std::map<Key, File> files_;
  std::list<LostHolder> lost_;
  bool has_warned_ = false;
  Instant next_check_ = {};
  Threads threads_;
};

}  // namespace wick::mount
