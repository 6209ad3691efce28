// A log's follower has an inode of its own, and so other pages than a writer that maps the log. Linux tells
// the mount of no mapping and no store. So such a follower bypasses its pages, and each of its reads first
// has Linux send the writer's. If it maps the log too, it sees stores once they are written back.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// For a file that is being opened to read.
bool must_bypass_pages(const Tree& tree, const Inode& opened);
// For a read that has bypassed the file's pages. It gives Linux no reason to ask for the size, so the log's
// new lines are added here too. Blocks.
Result<void> collect_stores(Tree& tree, Inode& follower, uint64_t offset, size_t size);

}  // namespace wick::mount
