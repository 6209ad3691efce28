// Others see a declared output's old version until its task ends, although the task may have passed the turn
// to them already, by a stamp or a lock outside the name space. So whoever has *got* that version's bytes is
// refused when it goes to replace or remove a later one, unless it has read again. Each is refused only once.
//
// The reader has got them. So has a script that takes the reader's output, as with `$(cat list)` or
// `sort list > new`, and all that it then starts. A script that only runs a viewer, a backup or a search of
// the folder has not.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class OutdatedReads {
 public:
  explicit OutdatedReads(Tree& tree) : tree_(tree) {}

  // The servers have answered with this entry, and said whether a task has written its next version.
  void note_entry(const Capability& directory, const Entry& entry, bool is_outdated);
  // Blocks if that version is outdated.
  void note_read(const Inode& file, pid_t thread);
  // Gives the entry's version if the thread's save may replace only that. Blocks if it has got an old one.
  Result<std::optional<uint64_t>> check_overwrite(const Place& place, pid_t thread);
  // The same for removing the name.
  Result<void> check_removal(const Place& place, pid_t thread);
  // For a thread that has read the name again, or whose own version comes next.
  void forget(const Place& place, pid_t thread);

 private:
  struct Read {
    uint64_t version = 0;  // By its object number.
    pid_t reader = 0;
    std::map<pid_t, bool> ancestors = {};  // Those in its process group, and whether each has got the bytes.
    std::set<std::string> outputs = {};    // The standard outputs of those that have.
    bool has_refused_removal = false;
  };
  struct Name {
    uint64_t outdated = 0;
    std::vector<Read> reads = {};
    Instant used = {};
  };

  Name* find(const Place& place);
  Read* read_got_by(const Place& place, pid_t thread);
  pid_t group_of(pid_t process) const;
  // Nothing if the thread is no part of the reader's script.
  std::optional<bool> has_got(const Read& read, pid_t thread) const;
  bool is_fresh_script(const Read& read, pid_t thread) const;
  void find_receivers(Read& read) const;

  Tree& tree_;
  std::map<PlaceKey, Name> names_;
};

}  // namespace wick::mount
