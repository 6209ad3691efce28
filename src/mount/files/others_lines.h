// Shows a shared log's readers the lines of other machines, if they came to share its inode with a writer
// before anybody appended to it.
//
// An open file keeps its bytes, and those readers have had this machine's lines at offsets where the log has
// another's. So the others' lines go at the draft's end, and count as no change of this machine's.
#pragma once

#include "mount/files/writing.h"

namespace wick::mount {

// Blocks.
Result<bool> starts_with(const Client& client, const File& whole, const File& start);

// These two are for a merged draft with no unsaved lines, whose turn the caller has. They block.

// Notes as unshown what `theirs` has beyond the draft's `same_lines`, which become `whole`. False if it
// cannot, or has no reader. A follower that is not shown them finds the log replaced.
bool note_others_lines(const Client& client, Inode& inode, const File& theirs, const File& whole);
// Adds the unshown lines to the draft, as a change for `Turns::change_bytes`.
Result<std::optional<uint64_t>> show_others_lines(Inode& inode);

}  // namespace wick::mount
