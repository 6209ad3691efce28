// The file has one `Point` for each group, as it is in memory. It needs no lock, sync or checksum, since
// servers ignore a point whose seal is wrong.
#include "client/connect/point_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/locate/locator.h"
#include "platform/linux/descriptor.h"

namespace wick {
namespace {

constexpr Duration kSavePause = 5s;

using Stored = std::array<Point, kMostGroups>;

Path path_in(const Folder& folder) { return folder.path / "points"; }

Stored read_points(const Descriptor& file) {
  Stored stored{};
  std::ignore = ::pread(file.get(), stored.data(), sizeof stored, 0);
  return stored;
}

// Root must not leave a file that the folder's owner cannot write.
Descriptor open_to_write(const Folder& folder) {
  struct stat status{};
  const bool is_own = ::stat(folder.path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
  return Descriptor(
      ::open(path_in(folder).c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC | (is_own ? O_CREAT : 0), 0644));
}

// Another session may have written a later point. One that this session has shown gives way whatever its
// time, since the servers have judged it.
void write_points(const Folder& folder, const Points::All& before, const Points::All& now) {
  const Descriptor file = open_to_write(folder);
  const Stored stored = read_points(file);
  for (size_t group = 0; group < stored.size(); ++group) {
    const std::optional<Point>& point = now[group];
    if (!point || point == before[group]) continue;
    if (stored[group] != before[group] &&
        std::tie(stored[group].wall_time, stored[group].index) > std::tie(point->wall_time, point->index))
      continue;
    std::ignore = ::pwrite(file.get(), &*point, sizeof(Point), static_cast<off_t>(group * sizeof(Point)));
  }
}

}  // namespace

void share_points(Session& session, const Folder& folder) {
  Points& points = session.locator().points();
  const Stored stored = read_points(Descriptor(::open(path_in(folder).c_str(), O_RDONLY | O_CLOEXEC)));
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if (stored[group].index != 0) points.inherit(group, stored[group]);
  }
  const auto saved = std::make_shared<Points::All>(points.all());
  points.bequeath = [&points, folder, saved] {
    if (*saved != points.all()) write_points(folder, std::exchange(*saved, points.all()), points.all());
  };
  session.background().spawn([&points, &loop = session.loop(), folder, saved] {
    while (true) {
      loop.sleep_for(kSavePause);
      const Points::All now = points.all();
      const Points::All before = std::exchange(*saved, now);
      if (now != before) loop.offload([&] { write_points(folder, before, now); });
    }
  });
}

}  // namespace wick
