// The file is a `ClusterMap` after its XXH3, so a torn one is passed over and it needs no lock or sync.
#include "client/connect/leaders_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "client/locate/locator.h"
#include "platform/encoding.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/read_file.h"

namespace wick {
namespace {

constexpr size_t kChecksumSize = sizeof(uint64_t);

// Its ports are shown the login, so nobody else may be able to write it.
std::optional<Path> path_for(const Folder& folder) {
  for (const Path& place : {folder.path, Path(environment("XDG_RUNTIME_DIR").value_or(""))}) {
    struct stat status{};
    if (::stat(place.c_str(), &status) == 0 && status.st_uid == ::geteuid() &&
        (status.st_mode & (S_IWGRP | S_IWOTH)) == 0)
      return place / "wick-leaders";
  }
  return std::nullopt;
}

std::string with_checksum(std::string_view bytes) {
  return big_endian<uint64_t>(XXH3_64bits(bytes.data(), bytes.size())).append(bytes);
}

}  // namespace

void use_last_leaders(const Client& client, const Folder& folder) {
  const std::optional<Path> path = path_for(folder);
  if (!path) return;
  std::string stored = read_file(AT_FDCWD, path->c_str());
  const std::string wire = stored.substr(std::min(stored.size(), kChecksumSize));
  Locator& locator = client.session.locator();
  // The root shows that the file is of this cluster, with its present secret.
  if (proto::ClusterMap earlier; stored == with_checksum(wire) && earlier.ParseFromString(wire) &&
                                 std::ranges::count(earlier.group_ports(), client.login.root.port.wire()) > 0)
    locator.presume(earlier);
  client.session.background().spawn(
      [&locator, path, stored = std::move(stored), deadline = client.deadline()] {
        const auto map = locator.map(deadline);
        const std::string present = map ? with_checksum((*map)->SerializeAsString()) : stored;
        if (present == stored) return;
        const Descriptor file(::open(path->c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
        std::ignore = ::write(file.get(), present.data(), present.size());
        std::ignore = ::ftruncate(file.get(), std::ssize(present));
      });
}

}  // namespace wick
