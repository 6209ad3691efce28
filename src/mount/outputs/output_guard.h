// What a mount does for declared outputs before each request. All of these may block.
#pragma once

#include <span>

#include "mount/tree.h"

namespace wick::mount {

// For a job with declared outputs, before each change. `places` are all that the request names.
Result<void> guard_outputs(Tree& tree, std::span<const Place> places);
// For each lookup that such a job makes, and then for its answer.
Result<void> before_lookup(Tree& tree, const Place& place);
Result<void> note_lookup(Tree& tree, const Place& place, const Inode* found);

// The rest come after `guard_outputs`. This one is for any change to a file's bytes or name but an append.
Result<void> before_rewrite(Tree& tree, const Place& place);
// The same if the file is to be emptied, replaced or removed.
Result<void> before_replacing(Tree& tree, const Place& place);
// For a change of mode or time.
Result<void> before_touch(Tree& tree, const Place& place);
Result<void> before_write(Tree& tree, const Inode& file, const Write& write);
// For a draft that a close may publish. Spoils it if it would undo an output that has appeared since its
// open.
void before_close(Tree& tree, Inode& file);

// Makes a symlink that takes an output's name only once the job has succeeded.
InodeRef hold_symlink(Tree& tree, const Place& output, const std::string& points_to);

}  // namespace wick::mount
