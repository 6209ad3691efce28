// Programs often rename, link, remove or stamp a file just after closing it. That *sequel* would wait for the
// commit that names the file's pending version, and then for its own. So while a workstation's programs are
// doing that, a release waits briefly, and lets the sequel's commit name the version too.
//
// The version is durable meanwhile, and hides the name from other machines, as it does until any release.
#pragma once

#include <map>

#include "mount/fuse/inodes.h"

namespace wick::mount {

// Whether the draft has been released, and may answer a workstation's lookups until it has been named.
bool will_be_named_as_it_is(const Inode& inode);

class Sequels {
 public:
  // All the names of one file, for as long as both have these versions.
  struct Pair {
    uint64_t directory = 0;
    Entry first;
    Entry second;
  };

  Sequels(Loop& loop, const Inodes& inodes) : loop_(loop), inodes_(inodes), changed_(loop) {}

  // For a release, which has the inode's turn. Blocks.
  void wait_for_one(const Inode& inode);
  // Ends those waits, since somebody needs the names.
  void hurry();

  // For a lookup that meets the draft. True if its release is waiting, and it still answers for the name.
  bool note_lookup(const Inode& inode);
  // The file at the name, if its release is waiting. That lends its turn until the result is destroyed.
  InodeRef borrow(const Place& place);

  Pair last_linked;  // By a sequel.

 private:
  enum class Wait : uint8_t { open, lent, over };

  bool is_open(const Inode& inode) const;

  Loop& loop_;
  const Inodes& inodes_;
  std::map<uint64_t, Wait> waits_;  // By inode.
  Instant expected_until_ = {};
  Signal changed_;
};

}  // namespace wick::mount
