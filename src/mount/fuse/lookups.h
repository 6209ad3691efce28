// Operations that find names and read or set attributes. Like all operations, each answers its request, or
// returns an error for the caller to answer with.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

Result<void> lookup(Tree& tree, Request& request, const InodeRef& parent, const std::string& name);
// Brings a directory's mode up to date from its entry.
void refresh_mode(Tree& tree, Inode& directory);
Result<void> get_attributes(Tree& tree, Request& request, const InodeRef& inode);
// `which` holds FUSE_SET_ATTR bits. The size is not set here.
Result<void> set_attributes(Tree& tree, Request& request, const InodeRef& inode, const struct stat& values,
                            int which);
Result<void> report_space(Tree& tree, Request& request);

// What a lookup answers, once it has been allowed. It is null if the name is absent. May block.
Result<InodeRef> find(Tree& tree, const InodeRef& parent, const std::string& name);

}  // namespace wick::mount
