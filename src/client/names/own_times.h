// A directory keeps its own time, so its entry has only the time at which it was made or last stamped.
#pragma once

#include <span>

#include "wick/names.h"

namespace wick {

// The time of a directory whose group does not answer.
inline constexpr int64_t kUnknownTime = INT64_MIN;

// Gives the directories among the entries their own times, for showing to a user. One that has gone, or may
// not be read, keeps its entry's. Blocks.
Result<void> give_own_times(const Client& client, std::span<Entry> entries);

}  // namespace wick
