// A process that fails a killed mount's requests, for as long as that mount cannot end.
//
// A notice to Linux waits, where no signal reaches, for a lock that a request may hold. Its thread keeps the
// connection open, so if the mount is killed then, Linux goes on waiting for that request's answer.
#pragma once

#include <atomic>
#include <cstdint>

#include "wick/error.h"

namespace wick {

// Call it on the thread that serves the mount. That must keep the result at the highest number of any request
// that it has read. The result lasts as long as this process.
Result<std::atomic<uint64_t>*> arrange_last_answers(int fuse_descriptor);

}  // namespace wick
