// A processor's calls to users' services on behalf of its jobs.
#pragma once

#include "wick/session.h"

namespace wick {

// As `call_handler`, but the service is shown the pass of the job's login and not the session's. If the
// login has a fence, the service takes the call only while that attempt is running.
Result<Bytes> call_handler_for_job(const Client& job, const Capability& capability, uint16_t operation,
                                   Bytes payload, Instant deadline);

}  // namespace wick
