// What a node's process holds, as Linux counts it.
#pragma once

#include "wick/loop.h"

namespace wick {

// Gives freed memory back to Linux, and sets the gauges. Never returns.
void tend_usage(Loop& loop);

}  // namespace wick
