// The one exception to "one version, one inode": a lock's taker must see what the last holder wrote.
#pragma once

#include <set>
#include <span>

#include "mount/tree.h"

namespace wick::mount {

// The processes that are taking a lock.
using Takers = std::set<pid_t>;

// Makes the inode stand for its file's present version. Blocks.
Result<void> bring_up_to_date(Tree& tree, Inode& inode, const Takers& takers);
// The same for the locked file, which is marked as displaced if it has left its name.
Result<void> refresh(Tree& tree, Inode& inode, const Takers& takers);
// The same for the locked file's other open versions, and for the files that the takers can write, since the
// lock may guard them. Those that are new get their stored numbers first.
Result<void> refresh_others(Tree& tree, const Inode& locked, std::span<const InodeRef> writable,
                            const Takers& takers);

// Machines that create a file at once each make up an inode number for it, but must lock the same one. So a
// new file is named before it is locked, and whoever loses that race takes the winner's file. Blocks.
Result<void> give_stored_number(Tree& tree, Inode& inode);
// A lock can bring two inodes to one version, and its holder may write through both. So before one gets a
// draft, the other's is saved, which keeps the changes in their order. Blocks.
Result<void> save_other_drafts(Tree& tree, Inode& inode);
// The holder may also read through both. So from a change of one until the unlock, the other follows its
// draft. Both block.
void show_draft_to_holder(Tree& tree, Inode& changed);
void stop_showing_drafts(Tree& tree, const Inode& locked, const Takers& takers);
// Has Linux drop any stale pages, and take the present size.
Result<void> tell_linux(Tree& tree, Inode& inode);

}  // namespace wick::mount
