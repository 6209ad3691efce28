// Shows a shared log's readers the lines of other machines, although they share its inode with a writer.
//
// An open file keeps its bytes, and those readers have had this machine's lines at offsets where the log has
// another's. So the others' lines go at the draft's end, below `appended_from`, from where they are never
// saved.
#pragma once

#include "mount/drafts/writing.h"
#include "mount/freshness/kernel_cache.h"

namespace wick::mount {

// Blocks.
Result<bool> starts_with(const Client& client, const File& whole, const File& start);

// For a merged draft with no unsaved lines, whose turn the caller has. Adds what `theirs` has beyond the
// draft's `same_lines`, after which it has the lines of `whole`. False if it cannot, or has no reader.
// Blocks.
bool show_others_lines(const Client& client, KernelCache& kernel_cache, Inode& inode, const File& theirs,
                       const File& whole);

}  // namespace wick::mount
