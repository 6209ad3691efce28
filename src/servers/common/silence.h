// A helper for handlers that depend on another server.
#pragma once

#include "protocol/outage.h"

namespace wick {

// Turns the other server's silence into `busy`, so that the handler's own caller tries again.
template <typename Value>
Result<Value> busy_if_silent(Result<Value> result) {
  if (!result && is_outage(result.error())) return fail(Code::busy, "another group is not answering");
  return result;
}

}  // namespace wick
