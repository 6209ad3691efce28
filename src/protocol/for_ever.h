// The timeout of a client that waits out any outage, until its calls are cancelled.
#pragma once

#include "wick/time.h"

namespace wick {

// Timeouts are added to the present time, so they must be finite.
inline constexpr Duration kForEver = 365 * 24h;

// For work that nobody would cancel, such as a guess, and for waits that are not for the servers.
inline Duration never_for_ever(Duration timeout) { return timeout == kForEver ? 30s : timeout; }

}  // namespace wick
