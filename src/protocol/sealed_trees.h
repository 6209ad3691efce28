// What a job, its sandbox and its mount tell each other about the sealed trees that are bound into it.
#pragma once

#include <linux/ioctl.h>
#include <sys/types.h>

#include <array>
#include <climits>
#include <cstdint>

namespace wick {

// From the mount to the sandbox.
struct TreeOrder {
  // `shed` has Linux forget all that nobody is using of the processor's sealed trees.
  enum class Kind : uint8_t { bind, unbind, shed, mark };

  Kind kind = Kind::bind;
  uint64_t inode = 0;  // The id of the directory to be covered, on the job's own connection.
  uint64_t tree = 0;   // The name of what covers it, on the processor's connection.
  pid_t thread = 0;    // `mark` has the open file of this thread's `flock` hold a lock of one byte.
  off_t mark = 0;
  std::array<char, PATH_MAX> path = {};  // From the job's root.
};

// An `ioctl` on the job's own mount, since Linux renames and removes no mount point. Its argument is the
// `st_ino` of the tree's top.
inline constexpr unsigned kUnbindTree = _IO('W', 0xc6);

}  // namespace wick
