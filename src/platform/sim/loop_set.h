// Further loops on a simulated machine. They take their turns from its first, so they pause with it and share
// its clock. A task takes a random time to cross between them: microseconds, and now and then milliseconds.
#pragma once

#include "platform/loop_set.h"

namespace wick::sim {

LoopSet::Maker loop_sets(Loop& first);

}  // namespace wick::sim
