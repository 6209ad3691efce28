// Local folders whose entries survive a loss of power. Both wait for the disk.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "wick/error.h"

namespace wick {

Result<void> sync_folder_of(const std::filesystem::path& path);
// Makes whichever of the path's folders are missing.
Result<void> make_folders(const std::filesystem::path& path, mode_t mode = ACCESSPERMS);

}  // namespace wick
