#include "mount/fuse/attributes.h"

#include <sys/stat.h>

namespace wick::mount {
namespace {

static_assert(kRootId == FUSE_ROOT_ID);

constexpr uint32_t kBlockSize = 128 << 10;  // Programs size their buffers by it.

void split_time(int64_t time, uint64_t& seconds, uint32_t& nanoseconds) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(Duration(time));
  seconds = whole.count();
  nanoseconds = (Duration(time) - whole).count();
}

}  // namespace

fuse_attr attributes_of(const Inodes& inodes, const Inode& inode) {
  const Entry& entry = inode.entry;
  fuse_attr attributes = {};
  attributes.ino = inode.number;
  attributes.size = inode.is(EntryKind::symlink) ? entry.content.size() : inode.size_shown();
  attributes.blocks = (attributes.size + 511) / 512;
  attributes.blksize = kBlockSize;
  attributes.mode = type_of(entry.kind) | (entry.mode & ALLPERMS);
  // For a directory, 1 tells `find` that the count of subdirectories is unknown.
  const bool has_name =
      (inode.parent && !inode.displaced) || inode.id == FUSE_ROOT_ID || (inode.link && inode.link->parent);
  attributes.nlink = is_counted(entry) ? std::max(inode.counted_names, has_name ? 1U : 0U)
                                       : stored_count(entry) - (has_name ? 0 : 1);
  attributes.uid = inodes.uid();
  attributes.gid = inodes.gid();
  split_time(inode.time_shown(), attributes.mtime, attributes.mtimensec);
  split_time(inode.time_shown(), attributes.atime, attributes.atimensec);
  const int64_t changed = inode.directory ? std::max(entry.changed, inode.time_shown()) : entry.changed;
  split_time(changed, attributes.ctime, attributes.ctimensec);
  return attributes;
}

// A capability that is neither a file nor a directory shows as a socket: a name that cannot be opened.
uint32_t type_of(EntryKind kind) {
  if (kind == EntryKind::directory) return S_IFDIR;
  if (kind == EntryKind::symlink) return S_IFLNK;
  return kind == EntryKind::file ? S_IFREG : S_IFSOCK;
}

}  // namespace wick::mount
