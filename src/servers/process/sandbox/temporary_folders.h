// A job's private /tmp, /var/tmp and /dev/shm, which are in memory and end with it.
#pragma once

#include <string>

#include "servers/process/sandbox/system.h"

namespace wick::process {

Result<void> mount_temporary_folders(Identity job);

// The path of a file with bytes in it that is still in /tmp or /var/tmp, or nothing. Hidden files do not
// count: /tmp is also the job's home, where programs keep their caches.
std::string find_temporary_file();

}  // namespace wick::process
