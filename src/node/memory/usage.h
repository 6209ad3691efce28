// What a node's process holds, as Linux counts it.
#pragma once

#include "wick/loop.h"

namespace wick {

// For a process that is mostly idle, and may be one of a thousand on its machine.
inline constexpr Duration kRelaxedTending = 30s;

// Gives all freed memory back to Linux now.
void release_free_pages();

// Once in each period, gives freed memory and spare stacks back to Linux, and sets the gauges.
[[noreturn]] void tend_usage(Loop& loop, Duration period);

}  // namespace wick
