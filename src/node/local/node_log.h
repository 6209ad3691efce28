// A node logs to stderr. If that is the file that `wick up` gave it, the node must limit its size itself.
#pragma once

#include <string>

#include "client/connect/folder.h"

namespace wick {

// Sets the default logger. A full file becomes `log.1`, in place of any earlier one.
void start_log(const Folder& folder, const std::string& name);

}  // namespace wick
