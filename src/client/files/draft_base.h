// A draft reads what it has not changed from the saved file that it rests on.
#pragma once

#include "wick/files.h"

namespace wick::files {

// Gives a draft of `Files::draft` another capability for that file. It ignores one for any other.
void read_base_with(Draft& draft, const Capability& capability);

}  // namespace wick::files
