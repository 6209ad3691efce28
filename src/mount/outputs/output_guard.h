// What a job with declared outputs does before each change that Linux asks of it.
#pragma once

#include <span>

#include "mount/tree.h"

namespace wick::mount {

// `places` are all that the request names. Blocks.
Result<void> guard_outputs(Tree& tree, std::span<const Place> places);

// For each lookup that the job makes. Blocks if it has found a symlink at an output.
Result<void> note_lookup(Tree& tree, const Place& place, const Inode* found);

// Makes a symlink that takes an output's name only once the job has succeeded.
InodeRef hold_symlink(Tree& tree, const Place& output, const std::string& points_to);

}  // namespace wick::mount
