// A message is far larger than a core's cache, and copying one chunk of it stalls on memory for about as long
// as the cipher takes. Asking for the next chunk's memory first lets the two overlap.
#pragma once

#include <string_view>

namespace wick::kernel {

inline void warm(std::string_view bytes) {
  constexpr size_t kCacheLine = 64;
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
}

}  // namespace wick::kernel
