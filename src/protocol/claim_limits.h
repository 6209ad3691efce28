// The limits that mounts and the servers agree on.
#pragma once

#include <cstddef>
#include <cstdint>

#include "wick/time.h"

namespace wick {

// A task's outputs and their journals, which change in one step.
inline constexpr size_t kMostNamedTogether = 3072;
// Edits, renames, new directories and parts together.
inline constexpr size_t kMaxJobBatch = 4096;
// A claim on a directory brings all of its entries, so a larger one is not claimed.
inline constexpr uint64_t kMostClaimedEntries = 1024;
// Numbers for new directories that come with one claim.
inline constexpr uint32_t kMostSpares = 1024;
// The files that one task may move onto its outputs, and the folders above each that can be made again.
inline constexpr size_t kMostMoves = 2048;
inline constexpr size_t kLongestWayBack = 64;
// The digests of locks that one intent carries. One that has more carries `kAnyLock` as well.
inline constexpr size_t kMostLockDigests = 256;
inline constexpr uint64_t kAnyLock = 0;
// For this long, a mount can ask whether its save of a log took effect.
inline constexpr Duration kSavesRemembered = 36h;

}  // namespace wick
