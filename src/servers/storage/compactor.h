// Gives back the space of erased chunks, by copying what is still wanted out of wasteful volumes.
#pragma once

#include "servers/storage/holdings.h"

namespace wick::files {

// Never returns. `is_whole` says whether the server is known to have all that it should.
void compact_volumes(Loop& loop, Holdings& holdings, const std::function<bool()>& is_whole);

}  // namespace wick::files
