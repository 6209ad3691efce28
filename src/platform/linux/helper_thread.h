// System threads that work for a loop. They start when needed and end when idle, since a thousand nodes may
// share one machine, and they leave the process's signals to its own threads.
#pragma once

#include "wick/loop.h"

namespace wick {

inline constexpr Duration kHelperIdleLife = 5s;

// Nobody joins the thread. False if Linux has none to give.
bool start_helper_thread(Task body);

}  // namespace wick
