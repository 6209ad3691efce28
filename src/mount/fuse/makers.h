// Which process has made each name on this mount. One that removes its own name is *tidying*, as SQLite does
// with a journal and git with a lock. The history records that, so that `restore -r` leaves the name alone.
//
// A name that has been forgotten here counts as another's, so at worst it comes back.
#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "mount/files/inodes.h"
#include "mount/fuse/processes.h"

namespace wick::mount {

class Makers {
 public:
  Makers(const Processes& processes, const Inodes& inodes) : processes_(processes), inodes_(inodes) {}

  // The thread must be waiting for the mount.
  void made(pid_t thread, const Place& place, const Inode& inode);
  // A file keeps its maker under the new name only if that is what moves it.
  void moving(pid_t thread, const Place& from, const Place& to);

  // Call it before a removal, and keep the result until that has been sent or queued.
  [[nodiscard]] std::shared_ptr<void> removing(pid_t thread, const Place& place);
  bool is_tidying(const Place& place) const { return tidying_.contains(place.key()); }

 private:
  struct Maker {
    pid_t process = 0;
    Duration since_boot = {};   // A process that started later only has the same id.
    uint64_t program = 0;       // A shell becomes its script's last command, which may be `rm`.
    uint64_t inode_number = 0;  // Another file may have taken the name.
  };

  bool is_maker(pid_t thread, const Place& place) const;
  uint64_t program_of(pid_t thread) const;
  void make_room();

  const Processes& processes_;
  const Inodes& inodes_;
  std::unordered_map<uint64_t, Maker> makers_;  // By a hash of the place.
  std::multiset<PlaceKey> tidying_;
};

}  // namespace wick::mount
