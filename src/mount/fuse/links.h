// How a mount shows writable links to directories: see protocol/hidden_names.h.
//
// A link has two inodes. The directory's hangs at the link's own name, like any other, and Linux reaches it
// by the hidden name. The symlink's hangs nowhere, and keeps the directory's alive.
#pragma once

#include "client/names/shown_links.h"
#include "mount/tree.h"

namespace wick::mount {

// The symlink, if the entry is such a link, and otherwise the entry.
Entry as_shown(Entry entry);

// What a lookup gives Linux, if `find` has found this at the place, or nothing. May block.
Result<InodeRef> inode_to_show(Tree& tree, const Place& place, const InodeRef& found);

// These block.
Result<bool> is_hidden_name(Tree& tree, const Place& place);
// False if the place has no such link.
Result<bool> remove_link(Tree& tree, const Place& place);
// The servers put only a directory in a link's place, so for anything else the link is removed first.
Result<void> make_way_past_link(Tree& tree, const Place& from, const Place& to);
// For a hard link to the symlink, which would otherwise lead nowhere. Gives the new one.
Result<InodeRef> link_again(Tree& tree, const Inode& symlink, const Place& place);

}  // namespace wick::mount
