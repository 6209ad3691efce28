// Counts each allocation and each release as a unit of the simulator's work. Nearly anything that is done
// for each of many records, names or jobs allocates, so no server has to say what its work is.
#pragma once

#include "platform/sim/world.h"

namespace wick::test {

// How many blocks this system thread has allocated and not released. That covers a simulated world, with its
// disks.
int64_t blocks_in_use();

// Fails the test if one of the machine's turns would have held a real loop for tens of milliseconds.
void expect_short_turns(const sim::Machine& machine);

}  // namespace wick::test
