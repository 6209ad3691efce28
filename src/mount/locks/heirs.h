// The processes that have a lost lock's descriptor, though they may descend from none of its takers.
//
// /proc shows which file a descriptor is for, but not which open. So look only while all the file's handles
// are lost ones. Looking never yields, so that stays true meanwhile.
#pragma once

#include <set>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class Heirs {
 public:
  void look_at_all(const Tree& tree, const Inode& locked);
  void look_at(const Tree& tree, const Inode& locked, pid_t process);
  bool includes(pid_t process) const { return found_.contains(process); }

 private:
  void search(const Tree& tree, const Inode& locked, std::vector<pid_t> processes);

  std::set<pid_t> found_;
  std::set<pid_t> strangers_;
  Instant strangers_expire_ = {};
};

}  // namespace wick::mount
