// Fencing: shutting a job attempt out of the name space.
#pragma once

#include <span>

#include "protocol/common.pb.h"
#include "wick/session.h"

namespace wick {

// Once this succeeds, no change that carries a lower epoch for one of these slots can take effect in any name
// group, and every lookup sees all those that did. Repeating it is harmless, so after an error, try again.
Result<void> raise_fences(Session& session, const Capability& server_pass, std::span<const Fence> fences,
                          Instant deadline);

proto::Fence to_wire(const Fence& fence);

}  // namespace wick
