// Scratch space that goes with the process, however that ends.
#pragma once

#include <string>

#include "platform/linux/descriptor.h"

namespace wick {

// An empty file in the folder for temporary files. `contents` is for the error.
Result<Descriptor> make_nameless_file(const std::string& contents);

}  // namespace wick
