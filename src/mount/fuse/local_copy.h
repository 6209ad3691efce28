// The last resort, for a draft that no history will take.
#pragma once

#include <filesystem>

#include "wick/files.h"
#include "wick/linux_loop.h"

namespace wick::mount {

// Copies the draft into a new folder in /var/tmp, which only this user may enter, and gives the copy's path.
// What cannot be read any more is left as zeros. Blocks.
Result<std::filesystem::path> keep_local_copy(LinuxLoop& loop, Draft& draft, const std::string& name);

}  // namespace wick::mount
