// Sizes that follow from the machine's memory.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstddef>

#include "wick/session.h"

namespace wick {

inline size_t installed_memory() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

// This is room for about 40,000 names for each gigabyte.
inline size_t name_cache_for_this_machine() {
  return std::max(installed_memory() / 64, SessionOptions().name_cache_bytes);
}

}  // namespace wick
