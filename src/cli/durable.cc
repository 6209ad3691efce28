#include "cli/durable.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

namespace wick::cli {

Result<void> close_written(Descriptor output, std::string_view name) {
  if (close(output.release()) != 0) return system_error(fmt::format("cannot write {}", name));
  return {};
}

Result<void> sync_and_close(Descriptor output, std::string_view name) {
  if (fsync(output.get()) != 0 && errno != EINVAL) return system_error(fmt::format("cannot write {}", name));
  return close_written(std::move(output), name);
}

Result<void> sync_names_in(const Path& folder) {
  const Path path = folder.empty() ? "." : folder;
  Descriptor opened(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened) return sync_and_close(std::move(opened), path.string());
  // Linux syncs a folder only for whoever may read it.
  return errno == EACCES ? Result<void>() : system_error("cannot sync " + path.string());
}

}  // namespace wick::cli
