// Keeps a program that takes a link for a tree from emptying the directory behind it.
//
// Linux shows a link as a plain directory, and no single removal tells what its program is after. But a
// remover of trees must list the link. So a process that lists a link without working in it is on a *walk*.
// It may remove nothing of others' there if it keeps the listing open, descends, or would not have entered a
// symlink. The walk ends when it makes a file there, or comes to rest.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class LinkWalks {
 public:
  LinkWalks(Tree& tree, Loop& loop) : tree_(tree), threads_(loop) {}

  // For what a thread does. Only `described` may block.
  void looked_up(pid_t thread, const Inode& parent, const Inode* found);
  void described(pid_t thread, const Inode& inode);
  void may_enter(pid_t thread) { approaches_.erase(thread); }
  void opened(uint64_t handle, pid_t thread, const InodeRef& directory, int flags);
  void listed(uint64_t handle, pid_t thread);
  void closed(uint64_t handle) { opens_.erase(handle); }
  void made(pid_t thread, const Place& place);
  void made_file(pid_t thread, const Place& place);

  bool refuses_removal(pid_t thread, const Place& place);

 private:
  enum class Reach : uint8_t { nothing, link, below };
  // One process's, at one link.
  struct Walk {
    uint64_t program = 0;  // A shell may expand `LINK/*`, and then become `rm`.
    Reach listed = Reach::nothing;
    // It has said that it follows no links, as `find` does. What it hands to others was not meant either.
    bool binds_others = false;
    std::string pipe = {};     // Its standard output, if it binds others and that is one.
    bool shuns_links = false;  // It would not have entered a symlink.
    int64_t began = 0;
    bool was_refused = false;
    Duration rested{};
  };
  using WalkRef = std::shared_ptr<Walk>;
  using Key = std::pair<uint64_t, pid_t>;  // The link's id, and the process.
  // A thread has come to a link by its name, and gone no further yet.
  struct Approach {
    uint64_t link = 0;
    bool shuns_links = false;    // It has used `lstat`.
    bool follows_links = false;  // It has used `stat`.
  };
  struct Open {
    pid_t thread = 0;
    InodeRef directory;
    bool no_follow = false;
    std::optional<Approach> approach = {};
    bool listed = false;
    std::vector<WalkRef> walks = {};  // These last while it is open.
  };

  // Nothing if Linux does not show the thread's working directory.
  std::optional<bool> works_in(pid_t thread, const Inode& link) const;
  bool begins_walk(pid_t thread, const Open& open) const;
  bool is_in_own_folder(pid_t thread, const Inode& directory) const;
  bool is_own(pid_t thread, const Walk& walk, const Place& place) const;
  Walk& walk_at(pid_t thread, const Inode& link);
  // The walks at or above the directory that bind the thread.
  std::vector<Key> binding(pid_t thread, const Inode& directory) const;
  void end_rested_walks();

  Tree& tree_;
  std::map<pid_t, Approach> approaches_;
  std::map<uint64_t, Open> opens_;
  std::map<Key, WalkRef> walks_;
  // What processes have lately made behind links. It goes by serials, since those outlast a rename.
  std::set<std::pair<pid_t, uint64_t>> made_;
  std::set<std::pair<pid_t, uint64_t>> listed_;  // The directories that threads have lately listed.
  Threads threads_;
};

}  // namespace wick::mount
