#include "mount/fuse/mapped_logs.h"

#include "mount/files/followers.h"

namespace wick::mount {
namespace {

bool follows_mappable_log(const Inode& opened) {
  const Inode* log = opened.split_from.get();
  return log != nullptr && log->writing && log->writing->handles > 0 && log->writing->is_mappable;
}

}  // namespace

// An older Linux would refuse such a descriptor a shared mapping, which more programs need.
bool must_bypass_pages(const Tree& tree, pid_t thread, const Inode& opened) {
  return (follows_mappable_log(opened) || thread == 0) && tree.connection.maps_direct_files();
}

void collect_all_stores(Tree& tree, const Inode& follower) {
  if (const InodeRef log = follower.split_from; follows_mappable_log(follower))
    std::ignore = tree.kernel_cache.drop_pages(*log, 0, 0, tree.client.deadline());
}

Result<void> collect_stores(Tree& tree, Inode& follower, uint64_t offset, size_t size) {
  if (const InodeRef log = follower.split_from; follows_mappable_log(follower) && offset < log->entry.size)
    WICK_TRY(tree.kernel_cache.drop_pages(*log, static_cast<off_t>(offset), size, tree.client.deadline()));
  if (follower.follows_log && offset + size > follower.entry.size) catch_up(tree.core, follower);
  return {};
}

}  // namespace wick::mount
