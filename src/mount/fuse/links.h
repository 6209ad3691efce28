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
// Whether a rename would put a link in the place of a file or symlink, or one of those in a link's.
Result<bool> swaps_link_and_file(Tree& tree, const Place& from, const Place& to);
// A symlink to its own hidden name is how a link shows, so making one there makes the link that the name had
// last. Gives that, or null if the text is any other or there was none.
Result<InodeRef> link_for_symlink(Tree& tree, const Place& place, std::string_view points_to);
// The same for a symlink that is being renamed, which the caller must then remove. False if it stays one.
Result<bool> becomes_link(Tree& tree, const Place& from, const Place& to, bool may_replace);
// For a hard link to the symlink, which would otherwise lead nowhere. Gives the new one.
Result<InodeRef> link_again(Tree& tree, const Inode& symlink, const Place& place);

}  // namespace wick::mount
