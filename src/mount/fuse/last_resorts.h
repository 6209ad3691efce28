// The last resorts of a real machine, for a draft that no history will take.
#pragma once

#include "mount/files/history_keeper.h"
#include "wick/linux_loop.h"

namespace wick::mount {

LastResorts last_resorts(LinuxLoop& loop);

}  // namespace wick::mount
