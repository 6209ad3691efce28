// The processes that write one draft: whether any still can, and whether a death has left it unfinished.
//
// A *writer* has opened, written or mapped the file, and its death by any signal spoils the draft. An *heir*
// has only inherited it. That may have been meant to write, as the command of `render > frame` is, or may be
// a helper that its parent ends in the ordinary course of things.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "mount/mapper.h"
#include "mount/processes.h"

namespace wick::mount {

class Writers {
 public:
  Writers(const Processes& processes, uint64_t inode_number) : processes_(processes), number_(inode_number) {}

  void opened_by(pid_t thread, int flags);
  void written_by(pid_t thread);
  void written_through_mapping();
  void clear();

  // For a thread that waits for its close of one copy of a descriptor: whether that finishes the file.
  // Blocks.
  bool last_close(pid_t thread, bool empty);
  // For any other close, after which the process may have only a mapping left. Blocks.
  void watch_if_mapping(pid_t thread);
  // Through a descriptor, through a mapping, or through what they gave to a descendant. Blocks.
  bool can_write(bool empty) const;
  // Looks for the death of a writer that had only a mapping left, and so never closed.
  void check_mappers();
  // For when some of them may have unmapped it, so that their later ends do not count. Blocks.
  void forget_former_mappers();

  bool killed() const { return killed_; }
  // One has ended, and nobody can tell how.
  bool mapper_lost() const { return mapper_lost_; }
  // Also if an heir has died, and nobody has carried on writing since.
  bool unfinished() const { return killed_ || awaits_more_; }

 private:
  bool is_alone(pid_t process, std::string_view status) const;
  void note(pid_t thread);
  std::vector<pid_t> all() const;
  bool includes(pid_t process) const;
  void heir_died(const Death& death, bool empty);

  const Processes& processes_;
  uint64_t number_;
  std::map<pid_t, pid_t> threads_;  // Each with its process.
  std::map<pid_t, Mapper> mappers_;
  std::set<pid_t> written_beside_;  // Children that were alive when their parent wrote.
  bool mappable_ = false;
  bool mapping_written_ = false;
  bool killed_ = false;
  bool mapper_lost_ = false;
  bool awaits_more_ = false;
};

}  // namespace wick::mount
