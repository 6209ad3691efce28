// Operations that make, remove and move names. Linux holds the directory's lock during each, and applies it
// to its own cache if it hears of success.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

Result<void> make_directory(Tree& tree, Request& request, const Place& place, uint32_t mode);
Result<void> make_symlink(Tree& tree, Request& request, const Place& place, const std::string& points_to);
Result<void> make_link(Tree& tree, Request& request, const InodeRef& inode, const Place& place);
Result<void> remove_name(Tree& tree, Request& request, const Place& place, Removal removal);
Result<void> move_name(Tree& tree, Request& request, const Place& from, const Place& to, unsigned flags);

}  // namespace wick::mount
