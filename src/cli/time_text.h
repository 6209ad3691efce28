// A time as a user types it.
#pragma once

#include <cstdint>
#include <string>

#include "wick/error.h"

namespace wick::cli {

// A duration before `now`, such as 2h, or whatever `date -d` takes. Both times are nanoseconds since 1970.
Result<int64_t> read_time(const std::string& text, int64_t now);

}  // namespace wick::cli
