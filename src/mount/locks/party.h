// The processes that work under one lock, and the files that they have changed under it.
//
// The *takers* have asked for the lock or opened its file, since a shell may have another program lock it.
// The *sharers* have inherited that open file, and so hold the lock too, even once the takers have ended.
// Each process is asked whether it is one when it first changes anything.
#pragma once

#include <map>

#include "mount/drafts/processes.h"
#include "mount/locks/possessions.h"
#include "protocol/lock_ranges.h"

namespace wick::mount {

struct Party {
  // Whether the process is a member or descends from one, since a holder's children work under its lock.
  bool covers(const Processes& processes, pid_t process) const;
  // Notes the process as a sharer if it is one, and the file that it is writing, if any.
  void consider(const Tree& tree, pid_t process, const Possessions& has, const InodeRef& written);
  void note_childs_close(const InodeRef& file);
  // Whether a member may have changed the open file, or may yet through a mapping.
  bool may_change(const Processes& processes, const InodeRef& file) const;

  using Files = std::set<std::weak_ptr<Inode>, std::owner_less<>>;

  InodeRef inode;
  std::map<uint64_t, LockRanges> handles;  // What has been taken through each.
  std::set<pid_t> takers;
  std::set<pid_t> sharers;
  Files takers_files;  // Those that they could write when they took the lock.
  Files written_by_sharers;
  Files closed_by_children;
};

}  // namespace wick::mount
