// SHA-256, of one message or of many at once.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "wick/bytes.h"

namespace wick::files {

using Hash = std::array<uint8_t, 32>;

// With AVX-512 this many messages are hashed side by side, each byte at a third of the usual cost.
inline constexpr size_t kHashLanes = 16;

Hash sha256(std::string_view bytes);
std::vector<Hash> sha256_all(std::span<const Bytes> messages);

}  // namespace wick::files
