// Keeps `rm -r` from emptying a directory that it reaches through a link, which Linux shows as a plain one.
//
// A thread that opens a directory while it has the parent open is walking the tree. Once it has walked into a
// link, it may remove nothing there. A program that goes there by a path is not hindered.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include "mount/fuse/inodes.h"

namespace wick::mount {

class TreeWalks {
 public:
  void opened(uint64_t handle, pid_t thread, const InodeRef& directory) {
    if (thread == 0) return;
    const Open* above = directory->parent ? find(thread, *directory->parent) : nullptr;
    // A walker closes the directories far above it, and comes back up by "..".
    const auto is_below = [&](const Open* open) {
      return open->thread == thread && open->directory->parent == directory && open->directory->entry.home;
    };
    const bool past_link = (above != nullptr && (above->past_link || !directory->entry.home)) ||
                           std::ranges::any_of(past_links_ | std::views::values, is_below);
    const auto open =
        opens_.emplace(Key(thread, directory->id, handle), Open{thread, directory, past_link}).first;
    by_handle_.emplace(handle, open);
    if (past_link) past_links_.emplace(handle, &open->second);
  }

  void closed(uint64_t handle) {
    past_links_.erase(handle);
    if (const auto open = by_handle_.extract(handle)) opens_.erase(open.mapped());
  }

  bool is_past_link(pid_t thread, const Inode& directory) const {
    const Open* open = find(thread, directory);
    return open != nullptr && open->past_link;
  }

 private:
  struct Open {
    pid_t thread = 0;
    InodeRef directory;
    bool past_link = false;
  };
  using Key = std::tuple<pid_t, uint64_t, uint64_t>;  // The thread, the inode's id and the handle.

  // The one that the thread opened first.
  const Open* find(pid_t thread, const Inode& directory) const {
    const auto found = opens_.lower_bound({thread, directory.id, 0});
    const bool fits = found != opens_.end() && found->second.thread == thread &&
                      found->second.directory.get() == &directory;
    return fits ? &found->second : nullptr;
  }

  std::map<Key, Open> opens_;
  std::map<uint64_t, std::map<Key, Open>::iterator> by_handle_;
  std::map<uint64_t, const Open*> past_links_;
};

}  // namespace wick::mount
