// The parts of a server's disk that files may not use.
#pragma once

#include <algorithm>
#include <cstdint>

namespace wick {

constexpr uint64_t reserve_of(uint64_t total) { return std::min<uint64_t>(total / 8, uint64_t{2} << 30); }

inline constexpr uint64_t kThirdCopiesStopAtPercent = 80;

// How much must stay free for a third copy to be made.
constexpr uint64_t headroom_of(uint64_t total) { return total / 100 * (100 - kThirdCopiesStopAtPercent); }

}  // namespace wick
