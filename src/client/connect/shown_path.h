// Which of the machine's paths a job may be shown.
#pragma once

#include <string>

#include "wick/error.h"

namespace wick::process {

// Removes the slash that a shell's completion adds to a folder's name.
inline std::string without_end_slash(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

// The error completes the sentence "The list ...".
Result<void> check_shown_path(const std::string& path);

}  // namespace wick::process
