// The keeper's thread that lists folders for the job's mount: see protocol/prefill.h.
#pragma once

#include "platform/linux/descriptor.h"

namespace wick::process {

// Returns the mount's end of the socket. Call it once /wick is mounted, and fork nothing afterwards.
Result<Descriptor> start_folder_lister();

}  // namespace wick::process
