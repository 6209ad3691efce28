// The standard input of a job that is only submitted.
//
// Nothing shows whether a pipe is meant for the job, or is the list of a `while read` loop around the
// command. So only the user can have one passed on.
#pragma once

#include <optional>
#include <string>

#include "wick/error.h"

namespace wick::cli {

// `source` is the value of `--input`: a file, or `-` for this process's input, which is then read to its end.
Result<std::string> submitted_input(const std::optional<std::string>& source);

}  // namespace wick::cli
