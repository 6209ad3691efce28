#include "platform/linux/folders.h"

#include <fcntl.h>

#include "platform/linux/descriptor.h"

namespace wick {

Result<void> sync_folder_of(const std::filesystem::path& path) {
  const Descriptor folder(
      open(path.has_parent_path() ? path.parent_path().c_str() : ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.get()) != 0) return system_error("cannot sync the folder of " + path.string());
  return {};
}

Result<void> make_folders(const std::filesystem::path& path, mode_t mode) {
  if (path.empty() || access(path.c_str(), F_OK) == 0) return {};
  if (path.has_relative_path()) WICK_TRY(make_folders(path.parent_path(), mode));
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return system_error("cannot make " + path.string());
  return sync_folder_of(path);
}

}  // namespace wick
