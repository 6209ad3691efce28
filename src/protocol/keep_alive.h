// The loop for a node that must tell servers, again and again, that it still needs something.
#pragma once

#include <functional>

#include "wick/threads.h"

namespace wick {

// Blocks, running `round` once in each period until it returns false. A round starts its calls in the threads
// that it is given. Those that are still waiting at the next round are cancelled, so a silent server neither
// holds up the others nor makes calls pile up.
inline void keep_alive(Loop& loop, Duration period, const std::function<bool(Threads& calls)>& round) {
  for (;;) {
    Threads calls(loop);
    if (!round(calls)) return;
    loop.sleep_for(period);
  }
}

}  // namespace wick
