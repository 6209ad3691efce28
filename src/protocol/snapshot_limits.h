// The limits on snapshots, which docs/limits.md lists.
#pragma once

#include <cstddef>

#include "wick/time.h"

namespace wick {

// In the whole cluster. Anyone who can read may borrow one, so those get only a part.
inline constexpr size_t kMostSnapshots = 4096;
inline constexpr size_t kMostBorrowedSnapshots = 2048;
inline constexpr size_t kMostSnapshotsOfATree = 1024;
inline constexpr Duration kShortestSchedule = 1s;
// A snapshot with no name ends this long after it was last renewed, in the time for which its group has run.
inline constexpr Duration kSnapshotLoan = 2min;

}  // namespace wick
