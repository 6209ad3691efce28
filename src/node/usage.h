// What a node's process holds, as Linux counts it.
#pragma once

#include "wick/loop.h"

namespace wick {

// Never returns.
void keep_usage_gauges(Loop& loop);

}  // namespace wick
