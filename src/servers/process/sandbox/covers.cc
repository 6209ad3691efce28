#include "servers/process/sandbox/covers.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "servers/process/sandbox/own_root.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

Result<void> Covers::open() {
  folder_ = WICK_TRY(must_open(AT_FDCWD, "/wick", O_PATH));
  return {};
}

Result<void> Covers::set(const std::string& path, std::string_view text) {
  std::string name = path;
  std::ranges::replace(name, '/', '-');
  WICK_TRY(write_file(folder_.get(), name, text));
  if (!covered_.insert(path).second) return {};
  WICK_TRY(bind_at_new_places({{path, fmt::format("/proc/self/fd/{}/{}", folder_.get(), name)}}));
  return make_read_only(path);
}

}  // namespace wick::process
