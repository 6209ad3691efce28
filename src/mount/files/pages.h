// What the core asks of Linux's cache of files. freshness/linux_pages.h is the real form, and tests have a
// fake.
#pragma once

#include <functional>

#include "mount/files/inodes.h"

namespace wick::mount {

inline std::unexpected<Error> turn_came_too_late() {
  return fail(Code::timeout, "another call kept the file busy");
}

class Pages {
 public:
  virtual ~Pages() = default;

  // Runs `work` while Linux holds the file's lock, which is called the mount's *turn in Linux*. So no write
  // call is half done, and the file then gets its shown size for certain. Blocks until the turn has come, and
  // if `work` gives true, until Linux has that size. False if nobody can be using the file any more, in which
  // case `work` runs at once.
  virtual Result<bool> in_turn(Inode& file, Instant deadline, const std::function<bool()>& work) = 0;
  // For an open after which a turn may be needed while the root's lock is held. Never blocks.
  virtual void prepare_turns() = 0;

  // A size of 0 means all from the offset on. Linux first sends the pages that are dirty. Blocks.
  virtual Result<void> drop(const Inode& file, uint64_t offset, size_t size, Instant deadline) = 0;
  // Never blocks.
  virtual void drop_attributes(const Inode& inode) = 0;
  // Has Linux take this size if it knew a smaller one, by storing the last byte. Blocks.
  virtual void lengthen(const Inode& file, uint64_t size, char last, Instant deadline) = 0;

  // Call it after dropping the last page of a file of `old_size`, and before Linux learns of a greater size.
  // Blocks until no read can still have that page.
  virtual void outwait_reads(Inode& file, uint64_t old_size) = 0;
  // Blocks until no saved bytes are on their way into the file's pages. False if that cannot be known.
  virtual bool outwait_fills(const Inode& file) = 0;
};

}  // namespace wick::mount
