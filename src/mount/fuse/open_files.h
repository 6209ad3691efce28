// Operations on open files.
//
// A file's readers and writers share one inode. Only a log's followers get their own, as followers.h says. An
// open is sent back for another inode with `ESTALE`, which Linux allows once for each open. So no inode is
// given up while a writer is on its way to it.
//
// Linux is not asked to pass `O_TRUNC` on, since it would then change its own size outside the file's lock.
// So such an open is followed by a truncation that names no handle.
#pragma once

#include "mount/fuse/name_changes.h"
#include "mount/tree.h"

namespace wick::mount {

// For a small file that nothing had fetched ahead. Never blocks.
void fetch_siblings(Tree& tree, const Inode& file);

// An `append` handle cannot read or be mapped.
enum class Access : uint8_t { read = 0, write = 1, append = 2 };

// A handle has its access in the low 8 bits, its opener's thread in the next 22, and
// then a count that tells it from others. So nothing need be kept for it.
inline uint64_t new_handle(Tree& tree, pid_t opener) {
  return tree.inodes.number_open() << 30 | static_cast<uint64_t>(opener) << 8;
}
inline Access access_in(uint64_t handle) { return static_cast<Access>(handle & 0xff); }
inline pid_t opener_in(uint64_t handle) { return static_cast<pid_t>(handle >> 8 & 0x3fffff); }

Result<void> open_file(Tree& tree, Request& request, const InodeRef& inode, int flags);
Result<void> create_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags);
// For `mknod`: the file is published at once, empty.
Result<void> make_file(Tree& tree, Request& request, const Place& place, uint32_t mode);
Result<void> read_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t offset, size_t size);
Result<void> write_file(Tree& tree, Request& request, Inode& inode, const Write& write);
// The handle is 0 for a truncation by name. False if the request has been answered instead.
Result<bool> truncate_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t size,
                           uint64_t handle);
Result<void> release_file(Tree& tree, const InodeRef& inode, uint64_t handle);

// Whether it is a small saved file whose pages Linux has not been given yet. Such a file is nearly always
// read whole, so giving them saves a request.
bool wants_pages(const Inode& inode);
// Blocks while the file is fetched.
Result<void> give_pages(Tree& tree, Inode& inode);

}  // namespace wick::mount
