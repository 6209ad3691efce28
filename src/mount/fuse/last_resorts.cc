#include "mount/fuse/last_resorts.h"

#include <fcntl.h>
#include <syslog.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "mount/fuse/detached.h"
#include "platform/linux/descriptor.h"

namespace wick::mount {
namespace {

// The machine may be about to be switched off.
void sync_to_disk(const std::filesystem::path& file) {
  for (const std::filesystem::path& each : {file, file.parent_path(), file.parent_path().parent_path()}) {
    if (const Descriptor opened(open(each.c_str(), O_RDONLY | O_CLOEXEC)); opened) fsync(opened.get());
  }
}

void remove_local_copy(const std::filesystem::path& file) {
  std::error_code ignored;
  for (const std::filesystem::path& each : {file, file.parent_path()}) std::filesystem::remove(each, ignored);
}

// Makes a new folder in /var/tmp for it, which only this user may enter.
Result<std::string> keep_local_copy(LinuxLoop& loop, const LocalCopy& wanted) {
  std::string folder = "/var/tmp/wick-unsaved-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return system_error("cannot make a folder in /var/tmp");
  std::filesystem::path path = std::filesystem::path(folder) / wanted.name;
  std::ofstream copy(path, std::ios::binary);
  for (uint64_t offset = wanted.next(0); offset < wanted.size && copy;) {
    const Bytes bytes = wanted.read(offset);
    loop.offload([&] {
      if (bytes.view().find_first_not_of('\0') != std::string_view::npos)
        copy.seekp(static_cast<std::streamoff>(offset)) << bytes.view();
    });
    offset = wanted.next(offset + bytes.size());
  }
  copy.close();
  std::error_code error;
  if (copy) std::filesystem::resize_file(path, wanted.size, error);
  if (copy && !error) loop.offload([&] { sync_to_disk(path); });
  if (copy && !error) return path.native();
  std::filesystem::remove_all(folder, error);
  return fail(Code::no_space, "/var/tmp has no room for it");
}

}  // namespace

LastResorts last_resorts(LinuxLoop& loop) {
  return {std::bind_front(keep_local_copy, std::ref(loop)), remove_local_copy,
          [&loop](const std::string& said) {
            run_detached(loop, Instant(), [said] { syslog(LOG_WARNING, "%s", said.c_str()); });
          }};
}

}  // namespace wick::mount
