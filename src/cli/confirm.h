// For a command that asks before it acts. Each such command also takes --yes.
#pragma once

#include <string_view>

#include "wick/error.h"

namespace wick::cli {

// Asks on stderr, and fails unless the next line of stdin says yes. It holds up the whole loop meanwhile.
Result<void> confirm(std::string_view question);

}  // namespace wick::cli
