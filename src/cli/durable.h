// A copy that has succeeded must survive a loss of power, since the user may remove the original next. These
// wait for the disk. What cannot be synced, such as a pipe, passes.
#pragma once

#include <string_view>

#include "cli/command.h"
#include "platform/linux/descriptor.h"

namespace wick::cli {

// Closes a file that has been written. NFS and Wick's own mount may refuse its bytes only now.
Result<void> close_written(Descriptor output, std::string_view name);
Result<void> sync_and_close(Descriptor output, std::string_view name);
// An empty path is the present folder.
Result<void> sync_names_in(const Path& folder);

}  // namespace wick::cli
