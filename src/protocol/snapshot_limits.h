// The limits on snapshots, which docs/limits.md lists.
#pragma once

#include <cstddef>

#include "wick/time.h"

namespace wick {

// In the whole cluster. Anyone who can read may borrow one, so those get only a part.
inline constexpr size_t kMostSnapshots = 4096;
inline constexpr size_t kMostBorrowedSnapshots = 2048;
inline constexpr size_t kMostSnapshotsOfATree = 1024;
// The limits on a cluster and a tree hold for those that are taken by hand. Each `Cut::Precedence` adds as
// much again.
constexpr size_t with_precedence(size_t limit, int precedence) { return limit * (precedence + 1); }
inline constexpr Duration kShortestSchedule = 1s;
// A snapshot with no name ends this long after it was last renewed, in the time for which its group has run.
inline constexpr Duration kSnapshotLoan = 2min;
// A schedule spares a snapshot this long after a rollback to it began, unless that has finished.
inline constexpr Duration kSnapshotHold = 24h;

}  // namespace wick
