// What a node's process holds, as Linux counts it.
#pragma once

#include "wick/loop.h"

namespace wick {

// Left alone, jemalloc gives a thread's freed pages back to Linux only while that thread is allocating, so
// each of a server's many idle threads keeps those of its largest burst.
void return_freed_memory_in_background();

// Never returns.
void keep_usage_gauges(Loop& loop);

}  // namespace wick
