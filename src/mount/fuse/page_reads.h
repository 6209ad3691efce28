// Linux's reads of a saved file into its pages, which may be declined or be given more than they ask for.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Whatever changes an inode's bytes first makes this false or gives it another capability, and then calls
// `PageFills::outwait`.
bool may_be_filled(const Inode& inode);

Result<void> read_into_pages(Tree& tree, Request& request, const InodeRef& inode, files::Extent read);

}  // namespace wick::mount
