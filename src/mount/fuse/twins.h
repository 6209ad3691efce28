// Tells apart two files that have one stored inode number, as release 0.1.0 could leave them.
//
// Only a walk of the whole name space would find them all. But a program that compares two files has just
// looked both up. So the mount remembers where it has lately seen each number, and gives the second file
// another st_ino.
#pragma once

#include <deque>
#include <unordered_map>

#include "mount/files/inodes.h"
#include "mount/names/committer.h"
#include "mount/prefetch/index_feeder.h"

namespace wick::mount {

class Twins {
 public:
  // Notes the entry, unless its number was last seen at another name. Then only `has_twin` can tell.
  bool is_in_doubt(IndexFeeder& index, const Inode& directory, const Entry& entry);
  // Whether the other name still has the number, so that the file has not just been moved from there. Blocks.
  bool has_twin(const Client& client, Committer& committer, const Inode& directory, const Entry& entry);

 private:
  struct Seen {
    Capability directory;
    std::string name;

    bool is(const Inode& parent, const Entry& entry) const {
      return name == entry.name && directory.same_object(parent.entry.capability);
    }
  };

  // Where the number was last seen, which is here if it is new.
  Seen& place_of(const Inode& directory, const Entry& entry);

  std::unordered_map<uint64_t, Seen> seen_;  // By serial.
  std::deque<uint64_t> oldest_first_;
};

}  // namespace wick::mount
