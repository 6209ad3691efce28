// Tells the names of all directories apart by one number.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace wick {

// XXH3 only adds its seed to a short name's bytes, so with directories' numbers as the seeds, near names in
// near directories would collide.
inline uint64_t hash_of_name(uint64_t directory, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits(&directory, sizeof directory));
}

}  // namespace wick
