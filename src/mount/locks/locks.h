// `flock` and `fcntl` locks, across the cluster. A lock belongs to the file's stored inode number.
//
// Locking brings the taker's descriptors up to date, and unlocking first publishes what the holder has
// written. A holder that loses its lock is fenced: the whole attempt in a job, and otherwise its `Party`.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "client/claims/file_lock.h"
#include "mount/drafts/releases.h"
#include "mount/fuse/inodes.h"
#include "mount/fuse/request.h"
#include "mount/locks/deadlocks.h"
#include "mount/locks/party.h"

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

  // These two answer the request.
  Result<void> set(Request& request, const InodeRef& inode, const LockCall& call);
  Result<void> test(Request& request, const InodeRef& inode, const LockCall& call);

  // Each runs the rest of Linux's request, and then ends the locks that go with it. A close of any
  // descriptor ends its process's `fcntl` locks, and a release ends those that were taken through the handle.
  Result<void> flush(const Inode& inode, FileLock::Owner owner, const std::function<Result<void>()>& rest);
  Result<void> release(const Inode& inode, uint64_t handle, const std::function<Result<void>()>& rest);

  // What has been granted of it is kept for as long as the result lives.
  std::shared_ptr<FileLock> lock_of(uint64_t serial, FileLock::Kind kind);
  void for_each_held(
      const std::function<void(const FileLock&, const LockRanges&, const Inode&)>& visit) const;

  // For each request: whether its thread has been fenced. Also has the locks in use confirmed, if that is
  // due.
  bool refuses(pid_t thread);
  // Whether its process, or an ancestor, has lost a lock. Never blocks.
  bool is_fenced_thread(pid_t thread) const;
  // For each change, and again with the file for each write. It finds out which locks the thread shares, and
  // is false if one has been lost. Blocks.
  bool admits_change(pid_t thread, const InodeRef& written = nullptr);
  // For pages that were written through a mapping. If a lost holder may have done that, this is false, and
  // the draft will only go into the history.
  bool admits_stores(const Inode& inode) const;

 private:
  using OpenDrafts = std::set<std::shared_ptr<Writing>>;
  struct Holder : Party {
    pid_t process = 0;                            // The first to ask.
    std::optional<Error> dropped = std::nullopt;  // Why what it wrote under the lock will not be published.
  };
  // Its processes are fenced until its handles have been released.
  struct LostHolder : Party {
    OpenDrafts mappable;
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
  // Whether Linux may have pages that were written through a mapping, and that it has not sent yet.
  enum class Pages : uint8_t { sent, unsent };

  File file_for(uint64_t serial, FileLock::Kind kind);
  Result<void> take(Request& request, const InodeRef& inode, const LockCall& call);
  Result<void> give_up(const File& file, FileLock::Owner owner, const LockRanges& most,
                       const OpenDrafts& open, Pages pages, std::optional<pid_t> unlocker);
  Result<Party::Files> collect_stores(const Party& party, const std::set<pid_t>& processes,
                                      const OpenDrafts& open);
  std::vector<Party*> parties_open_to(pid_t process);
  std::vector<InodeRef> read_under_locks(pid_t process) const;
  static bool is_memory_of(const LockedFile& file, const Holder& holder);
  static Result<void> check_not_spoiled(const OpenDrafts& open, const std::set<pid_t>& processes);
  Result<void> publish_logs(const OpenDrafts& open);
  OpenDrafts open_now() const;
  void keep_from_late_naming(const Inode& inode) const;
  Result<void> end_with(const Inode& inode, const Ending& ends, const std::function<Result<void>()>& rest);
  static Error lock_lost(const Inode& inode);
  void fence(LockedFile& file, const std::vector<FileLock::Owner>& owners);
  bool is_fenced(pid_t process) const;
  void lift_fences(uint64_t handle);
  void check_all();
  void release_idle();

  Tree& tree_;
  Deadlocks deadlocks_;
  std::map<Key, File> files_;
  std::list<LostHolder> lost_;
  // The threads and processes that have lately been asked which locks they share, each with the id of the
  // inode that it was writing, or 0.
  std::set<std::pair<pid_t, uint64_t>> asked_;
  Instant asked_until_ = {};
  Instant next_check_ = {};
  Threads threads_;
};

}  // namespace wick::mount
