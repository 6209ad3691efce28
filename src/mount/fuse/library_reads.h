// The preloaded library's requests for pages, and its news of the reads that it has answered by itself. See
// preload/offer_layout.h.
#pragma once

#include "mount/tree.h"
#include "preload/offer_layout.h"

namespace wick::mount {

// From now on all the file's reads go to Linux.
void leave_to_linux(Tree& tree, const Inode& inode);
// A job may put anything in `news`.
Result<void> hear_of_reads(Tree& tree, Request& request, const InodeRef& inode,
                           const preload::ReadNews& news);

}  // namespace wick::mount
