// A node logs to stderr. Where that is the file that `wick up` gave it, nobody else would bound its size.
#pragma once

#include <string>

#include "node/folder.h"

namespace wick {

// Sets the default logger. A full file becomes `log.1`, in place of any earlier one.
void start_log(const Folder& folder, const std::string& name);

}  // namespace wick
