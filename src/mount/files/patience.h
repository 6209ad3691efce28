// An outage costs a job time, and not its work. So its mount's timeout is `kForEver`.
#pragma once

#include "protocol/for_ever.h"
#include "protocol/retry.h"
#include "wick/session.h"

namespace wick::mount {

// For a claim that a running task can do without.
inline constexpr Duration kPatienceWithClaims = 2s;

// For a wait on this machine that may never end, even if the servers answer.
inline Instant local_deadline(const Client& client) {
  return client.session.loop().now() + never_for_ever(client.timeout);
}

// Repeats a call that only reads, while the servers are away.
template <typename Read>
auto outlast_outage(Loop& loop, Read read) {
  const Instant deadline = loop.now() + 10min;
  return retry({loop, 100ms}, read,
               [&](const Error& error) { return is_outage(error) && loop.now() < deadline; });
}

}  // namespace wick::mount
