// A transaction's journal is applied to whatever database lies beside it, and may be private so far. So a
// declared database must not be replaced while another machine is in the middle of changing the old one.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/claims/file_lock.h"
#include "mount/files/inodes.h"

namespace wick::mount {

struct Tree;

using DatabaseLocks = std::vector<std::unique_ptr<FileLock>>;

// Takes a reader's lock on the old version of each held draft whose journal the task has looked for. Fails if
// a writer has a lock there. Blocks, but waits for no lock.
Result<DatabaseLocks> keep_databases_idle(Tree& tree, std::span<const InodeRef> held);

}  // namespace wick::mount
