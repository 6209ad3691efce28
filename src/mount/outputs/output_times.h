// The time with which a declared output appears, which is long after its last write.
//
// For `make`, it must be newer than whatever was built from the old version meanwhile, and older than any
// source that was edited meanwhile. A claim on the name tells whether anybody has seen the old version, or
// its absence. If so, the output gets the time of its commit, unless a file that the job read has changed
// since the last write. It is then out of date itself, and its rebuilding brings the rest up to date.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "client/claims/claim.h"
#include "mount/files/inodes.h"

namespace wick::mount {

struct Tree;

class OutputTimes {
 public:
  OutputTimes(Tree& tree, Loop& loop) : tree_(tree), committed_(loop) {}

  // Before the job starts.
  void begin();
  // Before the first change to an output. Blocks, but not for long.
  void watch(const Place& output);
  // For a file or symlink that the job may read, and for a name to which it gives other contents.
  void note_read(const Inode& inode);
  void note_change(const Place& place);
  void note_listing(const InodeRef& directory);

  // Just before the held drafts are named. Blocks. Whoever looks at them from now on waits for `end`.
  void stamp(std::span<const InodeRef> held);
  void end();

 private:
  struct Watch {
    Place place;
    std::shared_ptr<Claim> claim = nullptr;
    bool seen = false;  // Somebody may have been shown the old version.
  };
  struct Source {
    EntryKind kind = EntryKind::file;
    uint64_t object = 0;
    int64_t modified = 0;
  };

  struct Folder {
    Capability capability;
    std::map<std::string, Source> sources = {};
  };

  void claim(Watch& watch);
  bool has_chosen_time(const Inode& inode) const;
  // The latest time of a source that has changed since it was read.
  int64_t last_edit();
  Result<int64_t> last_addition(const InodeRef& directory, const Folder& folder) const;

  Tree& tree_;
  int64_t began_ = 0;
  bool committing_ = false;
  Signal committed_;
  std::map<PlaceKey, Watch> watches_;
  // By object number. It has no limit, since any source that was left out could have been edited.
  std::map<uint64_t, Folder> folders_;
  std::map<uint64_t, InodeRef> listed_;
  size_t sources_ = 0;
  std::set<PlaceKey> own_;
};

}  // namespace wick::mount
