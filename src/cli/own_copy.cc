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
  if (directories_.empty()) top_ = inode_in_a_mount(directory);
  directories_.emplace(inode_in_a_mount(directory), directory);
}

void OwnCopy::add(const Path& folder, ino_t inode) {
  if (folders_.empty()) top_ = inode;
  folders_.emplace(inode, folder);
}

Result<void> OwnCopy::require_outside(const Path& folder, ino_t inode) const {
  const auto found = directories_.find(inode);
  return found == directories_.end() ? Result<void>() : require_different(found->second, folder);
}

Result<void> OwnCopy::require_outside(const Capability& directory) const {
  const auto found = folders_.find(inode_in_a_mount(directory));
  return found == folders_.end() ? Result<void>() : require_different(directory, found->second);
}

// The two have one number. Another login's mount may be of another cluster, which uses the same numbers.
// There only the copy's top counts, and only if the two have one time as well.
Result<void> OwnCopy::require_different(const Capability& directory, const Path& folder) const {
  struct statx status = {};
  const auto look = [&] {
    return offloaded(client_.session.loop(),
                     [&] { return statx(AT_FDCWD, folder.c_str(), 0, STATX_MTIME, &status) == 0; });
  };
  if (!look()) return {};
  const std::vector<MountRecord> mounts = Submitter::whereabouts().mounts;
  const auto mount = std::ranges::find(mounts, std::to_string(status.stx_mnt_id), &MountRecord::id);
  if (mount == mounts.end() || mount->type != kWickMountType) return {};
  if (mount->source != mount_source(client_.login.root)) {
    if (inode_in_a_mount(directory) != top_) return {};
    Names names(client_);
    int64_t time = WICK_TRY(names.directory_time(directory));
    // The walk may still be filling the top.
    for (std::optional<int64_t> before; before != time; time = WICK_TRY(names.directory_time(directory))) {
      before = time;
      if (!look()) return {};
    }
    if (since_epoch({status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec}).count() != time) return {};
  }
  return fail(Code::invalid, "it is the copy itself, and is left out");
}

}  // namespace wick::cli
