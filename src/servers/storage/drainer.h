// Moves what a retiring disk holds to the server's other disks. What does not fit there is left to the audit,
// which has other servers take it.
#pragma once

#include "servers/storage/repairer.h"

namespace wick::files {

[[noreturn]] void drain_retiring_disks(Holdings& holdings, Repairer& repairer);

}  // namespace wick::files
