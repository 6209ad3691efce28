// A log's follower has an inode of its own, and so other pages than a writer that maps the log. Linux tells
// the mount of no mapping and no store. So such a follower bypasses its pages, and each of its reads first
// has Linux send the writer's. If it maps the log too, it sees stores once they are written back.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// For a file that the thread is opening to read. Any reader outside the mount's pid namespace bypasses
// them too, since `outwait_reads` cannot see it.
bool must_bypass_pages(const Tree& tree, pid_t thread, const Inode& opened);
// For a follower whose size Linux asks for, as it does at each read that reaches the end. Blocks.
void collect_all_stores(Tree& tree, const Inode& follower);
// For a read that has bypassed the file's pages. It gives Linux no reason to ask for the size, so the log's
// new lines are added here too. Blocks.
Result<void> collect_stores(Tree& tree, Inode& follower, uint64_t offset, size_t size);

}  // namespace wick::mount
