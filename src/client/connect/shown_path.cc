#include "client/connect/shown_path.h"

#include <fmt/format.h>

#include <filesystem>

namespace wick::process {

Result<void> check_shown_path(const std::string& path) {
  const auto refuse = [&](const char* why) {
    return fail(Code::invalid, fmt::format("holds '{}', which {}", path, why));
  };
  if (!path.starts_with('/') || path.ends_with('/') ||
      std::filesystem::path(path).lexically_normal().string() != path) {
    return refuse("is not a plain absolute path, such as /srv/apps");
  }
  std::error_code error;
  const std::string real = std::filesystem::weakly_canonical(path, error);
  for (const std::string own :
       {"/proc/", "/tmp/", "/wick/", "/segments/", "/var/tmp/", "/etc/passwd/", "/etc/group/", "/etc/hosts/",
        "/etc/resolv.conf/", "/etc/mtab/", "/etc/ld.so.preload/", "/dev/shm/", "/dev/fd/"}) {
    for (const std::string& folder : {path + "/", real.ends_with('/') ? real : real + "/"}) {
      if (folder.starts_with(own) || own.starts_with(folder))
        return refuse("overlaps what each job has its own of");
    }
  }
  return {};
}

}  // namespace wick::process
