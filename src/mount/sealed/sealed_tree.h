// One sealed tree on the processor's connection: the inodes that Linux knows of it, and the jobs that use it.
#pragma once

#include <list>
#include <unordered_map>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/inodes.h"
#include "mount/sealed/revocations.h"
#include "mount/waits.h"

namespace wick::mount {

// A thread's id in its own pid namespace, or 0.
pid_t own_id_of(const ProcFolder& proc, pid_t thread);

// A job that has the tree bound. It hears only of the requests that its own threads cause. None of these
// blocks.
class TreeUser {
 public:
  virtual ~TreeUser() = default;

  virtual bool has_thread(pid_t own_id) const = 0;
  virtual void looked_up(const Inode& parent, const std::string& name, bool exists) = 0;
  virtual void listed(const Inode& directory, std::span<const Entry> page) = 0;
  virtual void reads(const Inode& file, uint64_t offset, size_t size) = 0;
  // False unless it will answer this `flock`.
  virtual bool takes_lock(fuse_req_t raw, pid_t own_id, const Inode& file, uint64_t owner, int how) = 0;
  virtual void waited(Waits::Kind kind, const Inode& inode, Instant began) = 0;
};

class SealedTree {
 public:
  SealedTree(Session& session, std::shared_ptr<fuse_session> fuse, InodeRef top);

  const InodeRef& top() const { return top_; }
  Revocations& revocations() { return revocations_; }

  void add_user(TreeUser& user);
  void remove_user(TreeUser& user);
  // `own_id` is asked only if there are several users. Null if it is not certain whose thread that is.
  TreeUser* user_of(const std::function<pid_t()>& own_id);

  // Call it just before Linux is given names or pages of the inode, once its capability has been accepted.
  void trust(Inode& inode);
  // Has Linux ask for the inode's mode before it next opens or searches it. Never blocks.
  void doubt(uint64_t inode);
  bool is_doubted(const Inode& inode) const { return doubted_.contains(inode.id); }

  // Linux has come to know the inode, or has forgotten it.
  void add(const Inode& inode);
  void remove(const Inode& inode);

 private:
  void hold_files();

  Client client_;
  std::shared_ptr<fuse_session> fuse_;
  InodeRef top_;
  std::list<TreeUser*> users_;
  std::set<uint64_t> doubted_;
  std::unordered_map<uint64_t, const Inode*> files_;
  std::optional<std::unordered_map<uint64_t, std::shared_ptr<void>>> holds_;
  Revocations revocations_;
  Threads keeper_;
};

}  // namespace wick::mount
