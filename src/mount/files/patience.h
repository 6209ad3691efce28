// An outage as a job ends should cost time, and not the job's work.
#pragma once

#include "protocol/retry.h"

namespace wick::mount {

inline constexpr Duration kPatienceWithOutputs = 10min;
// For a claim that a running task can do without.
inline constexpr Duration kPatienceWithClaims = 2s;

// Repeats a call that only reads, while the servers are away.
template <typename Read>
auto outlast_outage(Loop& loop, Read read) {
  const Instant deadline = loop.now() + kPatienceWithOutputs;
  return retry({loop, 100ms}, read,
               [&](const Error& error) { return is_outage(error) && loop.now() < deadline; });
}

}  // namespace wick::mount
