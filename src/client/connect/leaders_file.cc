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
// The map costs a handshake at both ends. So the commands of a build share one, unless they last this long.
constexpr Duration kSharedFor = 1s;
constexpr Duration kShortCommand = 100ms;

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

bool is_recent(const Path& path) {
  std::error_code absent;
  const auto age = std::chrono::file_clock::now() - std::filesystem::last_write_time(path, absent);
  return !absent && std::chrono::abs(age) < kSharedFor;
}

}  // namespace

void use_last_leaders(const Client& client, const Folder& folder) {
  const std::optional<Path> path = path_for(folder);
  if (!path) return;
  const std::string stored = read_file(AT_FDCWD, path->c_str());
  const std::string wire = stored.substr(std::min(stored.size(), kChecksumSize));
  Session& session = client.session;
  Duration delay{};
  // The root shows that the file is of this cluster, with its present secret.
  if (proto::ClusterMap earlier;
      stored == with_checksum(wire) && earlier.ParseFromString(wire) &&
      std::ranges::count(earlier.group_ports(), client.login.root.port.wire()) > 0) {
    session.locator().presume(earlier);
    if (is_recent(*path)) delay = kShortCommand;
    // The handshake travels while the command prepares its first call.
    if (const Result<Port> queue = session.locator().group_port(kRunGroup, session.loop().now()))
      session.kernel().warm(*queue);
  }
  session.background().spawn([&session, path, delay, timeout = client.timeout] {
    session.loop().sleep_for(delay);
    const auto map = session.locator().map(session.loop().now() + timeout);
    if (!map) return;
    const std::string present = with_checksum((*map)->SerializeAsString());
    const Descriptor file(::open(path->c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    std::ignore = ::write(file.get(), present.data(), present.size());
    std::ignore = ::ftruncate(file.get(), std::ssize(present));
  });
}

}  // namespace wick
