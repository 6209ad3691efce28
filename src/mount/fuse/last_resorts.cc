#include "mount/fuse/last_resorts.h"

#include <syslog.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "client/files/hash_tree.h"
#include "mount/fuse/detached.h"
#include "platform/linux/descriptor.h"

namespace wick::mount {
namespace {

// Copies the draft into a new folder in /var/tmp, which only this user may enter. What cannot be read any
// more is left as zeros.
Result<std::string> keep_local_copy(LinuxLoop& loop, Draft& draft, const std::string& name) {
  std::string folder = "/var/tmp/wick-unsaved-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return system_error("cannot make a folder in /var/tmp");
  std::filesystem::path path = std::filesystem::path(folder) / name;
  std::ofstream copy(path, std::ios::binary);
  for (uint64_t offset = 0; offset < draft.size() && copy; offset += files::kChunkSize) {
    const Bytes bytes = draft.read(offset, files::kChunkSize).value_or(Bytes());
    loop.offload([&] {
      if (bytes.view().find_first_not_of('\0') != std::string_view::npos)
        copy.seekp(static_cast<std::streamoff>(offset)) << bytes.view();
    });
  }
  copy.close();
  std::error_code error;
  if (copy) std::filesystem::resize_file(path, draft.size(), error);
  if (copy && !error) return path.native();
  std::filesystem::remove_all(folder, error);
  return fail(Code::no_space, "/var/tmp has no room for it");
}

}  // namespace

LastResorts last_resorts(LinuxLoop& loop) {
  return {std::bind_front(keep_local_copy, std::ref(loop)), [&loop](const std::string& said) {
            run_detached(loop, Instant(), [said] { syslog(LOG_WARNING, "%s", said.c_str()); });
          }};
}

}  // namespace wick::mount
