// The part of a server's disk that files may not use.
#pragma once

#include <algorithm>
#include <cstdint>

namespace wick {

constexpr uint64_t reserve_of(uint64_t total) { return std::min<uint64_t>(total / 8, uint64_t{2} << 30); }

}  // namespace wick
