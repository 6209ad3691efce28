// Others see a declared output's old version until its task ends, although the task may have passed the turn
// to them already, by a stamp or a lock outside the name space. So a process group that has read that version
// is refused when it goes to replace a later one, unless it has read again.
//
// It is refused only once, since it may mean to replace the file whatever that holds.
#pragma once

#include <map>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class OutdatedReads {
 public:
  explicit OutdatedReads(Tree& tree) : tree_(tree) {}

  // The servers have answered with this entry, and said that a task has written its next version.
  void note_coming(const Capability& directory, const Entry& entry);
  void note_read(const Inode& file, pid_t thread);
  // Gives the entry's version if the thread's save may replace only that. Blocks if it has read the name so.
  Result<std::optional<uint64_t>> check_overwrite(const Place& place, pid_t thread);
  // The next version is the thread's own.
  void forget(const Place& place, pid_t thread);

 private:
  // Versions are known by their object numbers.
  struct Read {
    uint64_t version = 0;
    pid_t script = 0;  // What was read is forgotten when this process ends.
  };
  struct Name {
    uint64_t outdated = 0;
    std::map<pid_t, Read> read = {};  // By process group.
    Instant used = {};
  };

  Name* find(const Place& place);

  Tree& tree_;
  std::map<PlaceKey, Name> names_;
};

}  // namespace wick::mount
