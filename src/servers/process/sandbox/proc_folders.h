// Going through the processes, threads or descriptors in a folder of /proc.
#pragma once

#include <cctype>
#include <cstdlib>
#include <filesystem>

namespace wick::process {

// Whether `test` holds for any. They come and go meanwhile, which is no error.
template <typename Test>
bool any_numbered_in(const std::filesystem::path& folder, Test test) {
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    if (std::isdigit(*at->path().filename().c_str()) != 0 && test(at->path())) return true;
  }
  return false;
}

}  // namespace wick::process
