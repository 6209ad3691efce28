// Local files that must not outlive the command, even if a signal ends it.
#pragma once

#include <functional>
#include <shared_mutex>

#include "cli/command.h"
#include "platform/linux/nameless_file.h"

namespace wick::cli {

// From now on, Ctrl-C and its like remove the temporary files before they end the process. Call it before any
// other system thread exists.
void remove_temporaries_on_signal();
// They wait while the result lives.
std::shared_lock<std::shared_mutex> put_off_signals();

// `make` makes the file, and says whether it did. These two are safe on any system thread.
bool make_temporary(const Path& path, const std::function<bool()>& make);
// For a file that has been renamed or removed.
void forget_temporary(const Path& path);

}  // namespace wick::cli
