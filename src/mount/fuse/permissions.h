// Who may do what. These return 0, or the error number to refuse with.
//
// Linux could check modes itself, but would then want a directory's attributes for every path through it.
// They include its time, which for a directory that is being written costs a call to the servers.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// `access` holds R_OK, W_OK and X_OK. May block.
int refusal_by_mode(Tree& tree, const Request& request, Inode& inode, int access);
// For changing an entry of the directory, before any draft is made for it.
int refusal_by_rights(const Inode& directory);
// For its bytes or attributes, by the rights on its folder, and by whether it is reserved.
int refusal_to_change(const Inode& inode);
// For moving or removing a name that Linux has just looked up. A member's show stays, as a mount point does.
int refusal_to_unseat(const Place& place);
// Both of those, for making, removing or moving a name.
int refusal_to_change_names(Tree& tree, const Request& request, Inode& directory);

Result<void> check_access(Tree& tree, Request& request, const InodeRef& inode, int access);

}  // namespace wick::mount
