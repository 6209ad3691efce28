#include "mount/fuse/entry_replies.h"

#include "mount/fuse/attributes.h"

namespace wick::mount {
namespace {

constexpr Duration kUnchangingFor = 24h;
// An inode takes about a quarter of this.
constexpr size_t kCacheBytesForEachInode = 2048;
constexpr size_t kFewestInodes = 1024;

}  // namespace

EntryReplies::EntryReplies(Session& session, Inodes& inodes, KernelCache& kernel_cache,
                           const DeclaredOutputs& outputs)
    : inodes_(inodes),
      kernel_cache_(kernel_cache),
      outputs_(outputs),
      most_inodes_(std::max(session.options().file_cache_bytes / kCacheBytesForEachInode, kFewestInodes)) {}

uint64_t EntryReplies::attributes_timeout(const Inode& inode) const {
  if (inode.directory && inode.directory->has_final_time) return kUnchangingFor / 1s;
  const bool may_change_unseen = inode.directory || inode.follows_log || inode.has_grown ||
                                 is_counted(inode.entry) || outputs_.may_cover(inode.entry.name);
  return may_change_unseen ? 0 : kUnchangingFor / 1s;
}

fuse_entry_out EntryReplies::describe(const InodeRef& inode, bool is_final) {
  const uint64_t timeout = is_final ? kUnchangingFor / 1s : 0;
  if (!inode) return {.entry_valid = timeout};
  inodes_.remember(inode);
  kernel_cache_.limit_inodes(most_inodes_);
  return {.nodeid = inode->id,
          .entry_valid = timeout,
          .attr_valid = attributes_timeout(*inode),
          .attr = attributes_of(inodes_, *inode)};
}

bool EntryReplies::answer(Request& request, const InodeRef& inode, bool is_final) {
  const fuse_entry_out out = describe(inode, is_final);
  const bool taken = request.answer_with(out);
  if (!taken) inodes_.forget(out.nodeid, 1);
  return taken;
}

}  // namespace wick::mount
