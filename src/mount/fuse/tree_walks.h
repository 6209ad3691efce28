// Keeps `rm -r` from emptying a directory that it reaches through a link, which Linux shows as a plain one.
//
// A thread that opens a directory while it has the parent open, and has listed it, is walking the tree. Once
// it has walked into a link, it may remove nothing there. A program that goes there by a path is not
// hindered, since `find LINK -name X -delete` must work. link_removals.h looks after that.
#pragma once

#include <map>

#include "mount/fuse/inodes.h"

namespace wick::mount {

class TreeWalks {
 public:
  void opened(uint64_t handle, pid_t thread, const InodeRef& directory) {
    if (thread == 0) return;
    Open open = {.thread = thread, .directory = directory};
    const uint64_t parent = directory->parent ? directory->parent->id : 0;
    if (const Open* above = find(by_inode_, thread, parent, &Open::listed)) {
      open.links = above->links + links_to(*directory);
      open.entered = true;
    } else if (const Open* below = find(by_parent_, thread, directory->id, &Open::entered)) {
      // A walker closes the directories far above it, and comes back up by "..".
      open.links = below->links - std::min(below->links, links_to(*below->directory));
      open.listed = open.entered = true;
    }
    open.parent = parent;
    const Open& kept = opens_[handle] = std::move(open);
    by_inode_.emplace(Key(thread, directory->id, handle), &kept);
    by_parent_.emplace(Key(thread, parent, handle), &kept);
  }

  void listed(uint64_t handle) {
    if (const auto open = opens_.find(handle); open != opens_.end()) open->second.listed = true;
  }

  void closed(uint64_t handle) {
    const auto closed = opens_.extract(handle);
    if (!closed) return;
    const Open& open = closed.mapped();
    by_inode_.erase({open.thread, open.directory->id, handle});
    by_parent_.erase({open.thread, open.parent, handle});
  }

  bool is_past_link(pid_t thread, const Inode& directory) const {
    const Open* open = find(by_inode_, thread, directory.id, &Open::entered);
    return open != nullptr && open->links > 0;
  }

  bool is_listing(pid_t thread, const Inode& directory) const {
    return find(by_inode_, thread, directory.id, &Open::listed) != nullptr;
  }

 private:
  struct Open {
    pid_t thread = 0;
    InodeRef directory;
    uint64_t parent = 0;  // The id of its parent's inode when it was opened.
    size_t links = 0;     // How many the walk has passed on its way here.
    bool listed = false;
    bool entered = false;  // A walk opened it.
  };
  using Key = std::tuple<pid_t, uint64_t, uint64_t>;  // The thread, an inode's id and the handle.
  using Index = std::map<Key, const Open*>;

  static size_t links_to(const Inode& directory) { return directory.parent && !directory.entry.home ? 1 : 0; }

  // A walker has a directory open once or twice, so a program that has thousands open costs no more.
  static const Open* find(const Index& index, pid_t thread, uint64_t inode, bool Open::* wanted) {
    constexpr int kMostTried = 8;
    auto each = index.lower_bound({thread, inode, 0});
    const auto end = index.upper_bound({thread, inode, UINT64_MAX});
    for (int tried = 0; each != end && tried < kMostTried; ++each, ++tried) {
      if (each->second->*wanted) return each->second;
    }
    return nullptr;
  }

  std::map<uint64_t, Open> opens_;
  Index by_inode_;
  Index by_parent_;
};

}  // namespace wick::mount
