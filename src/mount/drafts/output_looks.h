// What a task has learnt of the old versions of its outputs, and when it has changed them.
//
// A *look* is any request that shows an output or the absence of a folder above it, or that lists its folder.
// The one lookup by which a call finds the name that it overwrites is none. A *read* asks for the bytes.
// Linux and the shared index keep nothing that would hide either.
//
// A *glance* is an `fstat` of an output that has bytes. C's streams make one before their first write.
//
// A later symlink or rename may make any file with an output's last name that output, so those all count.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

// Orders a task's events.
using Moment = uint64_t;

class OutputLooks {
 public:
  // A version is known by the object number of the file that the name leads to, which is 0 if there is none.
  static constexpr uint64_t kSeveralVersions = UINT64_MAX;

  struct Change {
    Place output;
    std::optional<uint64_t> seen;  // Nothing if the task has not looked.
    // It may have been shown an older version than the lock's last holder saved, by a descriptor that reads.
    bool may_be_misled = false;
  };

  OutputLooks(Tree& tree, Loop& loop) : tree_(tree), checked_(loop), checks_(loop) {}

  Moment now() { return ++clock_; }

  // Blocks if it has found a symlink, or a log from before a lock.
  Result<void> looked_up(const Place& place, Inode* found, pid_t thread);
  // For a call that writes or replaces the name without reading it.
  void overwrites(const Place& place, pid_t thread);
  void listed(const Inode& directory);
  // For a request for attributes. Linux makes one by a handle when a read meets the end of the file.
  // Blocks likewise.
  Result<void> described(Inode& file, bool by_handle);
  // For any open that can read. If true, Linux must ask for the bytes, since only that shows a read. Blocks.
  bool watch(const InodeRef& file);
  void note_read(const Inode& file);
  // The task can read what it has moved away from an output under the new name.
  void moved_aside(const Inode& file);
  // Counts the version that the task was last shown as read, unless it has read another.
  void bind(const PlaceKey& output);
  // A file that is open can be read with no request, so this counts as a look at each.
  void look_at_open_files(Moment taken_at);

  void note_change(const Place& output);
  // For a name that the task changes while it is no output.
  void forget(const Place& place);

  // The outputs that have got other bytes since then, or are about to as `target`. Blocks.
  std::vector<Change> changes_since(Moment since, const Place* target, bool counts_glances = false);
  std::optional<uint64_t> last_read(const PlaceKey& output) const;

 private:
  struct Output {
    uint64_t version = 0;  // The last that Linux was given.
    Moment given_at = 0;
    Moment other_given_at = 0;  // When it was last given another version.
    Moment looked_at = 0;
    Moment glanced_at = 0;
    std::set<Moment> open_and_outdated_at;  // Each is when a lock was taken.
    std::optional<uint64_t> read;
  };
  struct Changed {
    Place place;
    Moment first_at = 0;
    Moment last_at = 0;
  };
  struct Lookup {
    PlaceKey key;
    Moment at = 0;
    bool will_be_repeated = false;
  };

  Output& give(const PlaceKey& key, uint64_t version);
  void read(const PlaceKey& key, const Inode& file);
  Result<bool> is_outdated(const Place& place, uint64_t version);
  Result<void> catch_up(Inode& log);
  void count_lookup(pid_t thread);
  void count_lookups();
  void note_folder(PlaceKey key);
  bool has_seen_folder(const Place& output, Moment since) const;

  Tree& tree_;
  Moment clock_ = 0;
  Moment last_taken_at_ = 0;
  std::map<uint64_t, Moment> caught_up_at_;  // By inode id.
  std::map<PlaceKey, Output> outputs_;
  std::map<PlaceKey, Changed> changes_;
  std::map<pid_t, Lookup> lookups_;  // Each thread's last, which its next request may show to be no look.
  std::map<uint64_t, std::pair<PlaceKey, std::weak_ptr<Inode>>> watched_;  // By inode id.
  std::map<PlaceKey, std::set<PlaceKey>> symlinks_;  // The outputs that were found to lead to each name.
  // When a folder was found missing, or listed if the name is empty.
  std::map<PlaceKey, Moment> folders_;
  Moment folders_dropped_at_ = 0;
  size_t checking_ = 0;
  Signal checked_;
  Threads checks_;
};

}  // namespace wick::mount
