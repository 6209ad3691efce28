// Loops on system threads of their own, among whose sockets Linux itself steers the datagrams.
#pragma once

#include "platform/loop_set.h"
#include "wick/linux_loop.h"

namespace wick {

// `prepare` is given each new loop before anything is made on it.
LoopSet::Maker linux_loop_sets(LinuxLoop& first, std::function<Result<void>(LinuxLoop&)> prepare);

}  // namespace wick
