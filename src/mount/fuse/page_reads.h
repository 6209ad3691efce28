// Linux's reads of a saved file into its pages, which may be declined or be given more than they ask for.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

Result<void> read_into_pages(Tree& tree, Request& request, const InodeRef& inode, files::Extent read);

}  // namespace wick::mount
