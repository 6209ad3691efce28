// Where a thread that waits for the mount stands, and which call it is in. A request tells neither.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "mount/files/inodes.h"
#include "mount/fuse/processes.h"

namespace wick::mount {

struct Tree;

struct SystemCall {
  long number = 0;
  std::array<uint64_t, 6> arguments = {};
};

// Nothing if Linux shows the call only to a tracer, or the thread is a worker of `io_uring`. Blocks.
std::optional<SystemCall> call_of(const Processes& processes, pid_t thread, Instant deadline);

// It has an inode for each path to it, and none if it is not on this mount. Nothing if Linux hides it.
std::optional<std::vector<InodeRef>> working_directory(const Tree& tree, pid_t thread);

}  // namespace wick::mount
