#include "client/jobs/full_paths.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "protocol/outage.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

// As text, so that dots and a final slash stay for their checks.
bool starts_with_folder(std::string_view path, std::string_view folder) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

// The present folder's mount may show in several places, as it does in a job.
std::optional<MountedFolder> place_of(std::string_view path, const Submitter& submitter,
                                      const MountRecord& present) {
  for (const MountRecord& mount : submitter.mounts | std::views::reverse) {
    if (mount.type == present.type && mount.source == present.source &&
        starts_with_folder(path, mount.folder.native()))
      return MountedFolder{mount.folder, mount.root};
  }
  return std::nullopt;
}

// The shell may have come in by a local symlink, which it keeps in `$PWD`.
std::optional<MountedFolder> way_of(std::string_view path, const Submitter& submitter,
                                    const MountRecord& present) {
  const char* spelled = std::getenv("PWD");
  fs::path way;
  for (const fs::path& name : fs::path(spelled != nullptr ? spelled : "")) {
    way /= name;
    if (!way.has_filename()) continue;
    if (!starts_with_folder(path, way.native())) break;
    std::error_code error;
    const std::string real = fs::canonical(way, error);
    if (const auto place = place_of(real, submitter, present))
      return MountedFolder{way, rebased(real, place->folder, place->shows)};
  }
  return std::nullopt;
}

}  // namespace

bool may_be_full_path(std::string_view text) {
  if (!text.starts_with('/') || text.size() == 1) return false;
  const std::string top(text.substr(0, text.find('/', 1)));
  struct statx status{};
  // With no mask Linux asks the file system nothing, so a silent one holds nothing up.
  return statx(AT_FDCWD, top.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0,
               &status) == 0;
}

Result<std::optional<std::string>> from_full_path(const Client& client, const Submitter& submitter,
                                                  std::string_view text) {
  const auto present = std::ranges::find(submitter.mounts, submitter.directory_mount, &MountRecord::id);
  if (present == submitter.mounts.end() || present->type != kWickMountType) return std::nullopt;
  std::optional<MountedFolder> place = place_of(text, submitter, *present);
  if (!place) place = way_of(text, submitter, *present);
  if (!place) return std::nullopt;
  const Capability& root = client.login.root;
  if (present->source != mount_source(root)) {
    return fail(
        Code::invalid,
        fmt::format("{} is a mount of another login or cluster; use that login, or start the path with "
                    "/./ if you mean your own name space",
                    quoted_name(place->folder)));
  }
  const std::string_view top = place->shows == "/" ? std::string_view() : place->shows;
  std::string path = fmt::format("{}{}", top, text.substr(place->folder.size()));
  if (path == text) return path;
  const Result<Entry> twin = Names(client).lookup(WICK_TRY(Target::parse(root, place->folder)));
  if (!twin && is_outage(twin.error())) return fail(twin.error());
  if (twin) {
    return fail(
        Code::invalid,
        fmt::format("{0} is this mount's folder, and is also in the name space; give /.{1} for what it "
                    "means in the mount, or /.{2} for the other",
                    quoted_name(place->folder), path.empty() ? "/" : path, text));
  }
  return path.empty() ? "/" : path;
}

}  // namespace wick
