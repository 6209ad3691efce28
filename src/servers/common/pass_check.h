// For a handler whose call shows a pass.
#pragma once

#include "client/leases/permits.h"
#include "protocol/safety_times.h"
#include "servers/common/context.h"
#include "servers/common/silence.h"

namespace wick {

// This server may have been cut off and deposed, so it soon lets the caller look for its successor.
inline Result<void> check_pass(const ServerContext& context, const Capability& pass, ObjectKind kind,
                               Rights needed) {
  return busy_if_silent(
      context.session.permits().check(pass, kind, needed, context.loop().now() + 2 * kPromise));
}

}  // namespace wick
