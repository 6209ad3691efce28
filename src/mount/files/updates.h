// Brings open files up to date with what other machines have published.
//
// A newer version usually gets an inode of its own, so that readers keep their bytes. But a file that is
// locked or open for writing here keeps its inode, which moves to that version in Linux's turn.
//
// A draft that has been given up leaves its inode in the same way, and the file is then *revived*. The call
// that gives it up often holds Linux's lock, so that follows at the next lock, lookup or append.
#pragma once

#include <set>

#include "mount/files/core.h"

namespace wick::mount {

// The processes that are taking a lock.
using Takers = std::set<pid_t>;

// For a lookup that has found this entry. Updates the name's files that are open for writing, and gives its
// readers what has been added. Blocks.
Result<void> update_open_files(Core& core, const Inode& parent, const Entry& entry);

// Machines that create a file at once each make up an inode number for it, but must lock the same one. So a
// new file is named before it is locked, and whoever loses that race takes the winner's file. Blocks.
Result<void> prepare_to_lock(Core& core, Inode& inode, bool is_exclusive);
// For a lock that has been granted. Publishes its file if that is private, and marks it as displaced if it
// has left its name. Then updates it, and all that are open for writing, since the lock may guard them.
// Blocks.
Result<void> update_for_lock(Core& core, Inode& locked, const Takers& takers);
// Makes the inode stand for its file's present version, with this machine's changes. Blocks.
Result<void> bring_up_to_date(Core& core, Inode& inode, const Takers& takers);

// Revives a workstation's log that is open for appending, if its next lines may well be saved. Blocks.
void revive_log(Core& core, Inode& log);

// Has Linux drop any stale pages, and take the present size.
Result<void> tell_linux(Core& core, Inode& inode);

}  // namespace wick::mount
