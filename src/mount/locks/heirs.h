// The processes that have a lost lock's descriptor, though they may descend from none of its takers.
//
// /proc shows which file a descriptor is for, and `kcmp` which descriptors share an open, but nothing shows
// an open's handle. So an open counts as a lost one unless it is *accounted for*: a process has it that has
// no more opens of the file than it has itself made and not lost. Looking never yields, so no handle comes or
// goes meanwhile.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "mount/files/inodes.h"

namespace wick::mount {

struct Tree;

// How many of a file's handles each process has opened, without the lost ones.
using SoundOpens = std::map<pid_t, size_t>;

class Heirs {
 public:
  void look_at_all(const Tree& tree, const Inode& locked, const SoundOpens& sound);
  void look_at(const Tree& tree, const Inode& locked, const SoundOpens& sound, pid_t process);
  bool includes(pid_t process) const { return found_.contains(process); }

 private:
  void search(const Tree& tree, const Inode& locked, const SoundOpens& sound, std::vector<pid_t> processes);

  std::set<pid_t> found_;
  std::set<pid_t> strangers_;  // These did not have the file open at all.
  Instant strangers_expire_ = {};
};

}  // namespace wick::mount
