// The sizes that a job and the servers agree on for committing behind it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace wick {

// Edits, renames, new directories and parts together.
inline constexpr size_t kMaxJobBatch = 2048;
// A claim on a directory brings all of its entries, so a larger one is not claimed.
inline constexpr uint64_t kMostClaimedEntries = 1024;
// Numbers for new directories that come with one claim.
inline constexpr uint32_t kMostSpares = 1024;

}  // namespace wick
