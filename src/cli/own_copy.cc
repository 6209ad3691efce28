#include "cli/own_copy.h"

#include <fcntl.h>

#include <algorithm>

#include "cli/local_file.h"
#include "client/jobs/submitter.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

ino_t inode_in_a_mount(const Capability& directory) { return directory.object & INT64_MAX; }

}  // namespace

void OwnCopy::add(const Capability& directory) {
  directories_.emplace(inode_in_a_mount(directory), directory);
}

Result<void> OwnCopy::require_outside(const Path& folder, ino_t inode) const {
  const auto found = directories_.find(inode);
  return found == directories_.end() ? Result<void>() : require_different(found->second, folder);
}

Result<void> OwnCopy::require_outside(const Capability& directory) const {
  const auto found = folders_.find(inode_in_a_mount(directory));
  return found == folders_.end() ? Result<void>() : require_different(directory, found->second);
}

// The two have one number. Another cluster's directory may have it too, but hardly with the same time.
Result<void> OwnCopy::require_different(const Capability& directory, const Path& folder) const {
  Loop& loop = client_.session.loop();
  const Result<int64_t> before = Names(client_).directory_time(directory);
  struct statx status = {};
  if (offloaded(loop, [&] { return statx(AT_FDCWD, folder.c_str(), 0, STATX_MTIME, &status); }) != 0)
    return {};
  const std::vector<MountRecord> mounts = Submitter::whereabouts().mounts;
  const auto mount = std::ranges::find(mounts, std::to_string(status.stx_mnt_id), &MountRecord::id);
  if (mount == mounts.end() || mount->type != kWickMountType) return {};
  if (mount->source != mount_source(client_.login.root)) {
    const int64_t shown = since_epoch({status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec}).count();
    if (shown < WICK_TRY(before) || shown > WICK_TRY(Names(client_).directory_time(directory))) return {};
  }
  return fail(Code::invalid, "it is the copy itself, and is left out");
}

}  // namespace wick::cli
