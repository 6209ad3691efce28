// Operations on open files.
//
// A file that somebody has open keeps its bytes. So a writer gets the same inode only if nobody else has it
// open, if it is being written already, or if the writer only appends to a declared output. Otherwise the
// writer is sent back for a new one. Linux allows that once for each open, so no inode is given up while a
// writer is on its way to it.
#pragma once

#include "mount/fuse/name_changes.h"
#include "mount/tree.h"

namespace wick::mount {

// For a small file that nothing had fetched ahead. Never blocks.
void fetch_siblings(Tree& tree, const Inode& file);

// An `append` handle cannot read or be mapped.
enum class Access : uint8_t { read = 0, write = 1, append = 2 };

// A handle has its access and `kTruncatingHandle` in the low 8 bits, its opener's thread in the next 22, and
// then a count that tells it from others. So nothing need be kept for it.
inline uint64_t new_handle(Tree& tree, pid_t opener) {
  return tree.inodes.number_open() << 30 | static_cast<uint64_t>(opener) << 8;
}
inline Access access_in(uint64_t handle) { return static_cast<Access>(handle & 0x7f); }
inline pid_t opener_in(uint64_t handle) { return static_cast<pid_t>(handle >> 8 & 0x3fffff); }

Result<void> open_file(Tree& tree, Request& request, const InodeRef& inode, int flags);
Result<void> create_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags);
// For `mknod`: the file is published at once, empty.
Result<void> make_file(Tree& tree, Request& request, const Place& place, uint32_t mode);
Result<void> read_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t offset, size_t size);
Result<void> write_file(Tree& tree, Request& request, Inode& inode, const Write& write);
// For a truncation by name. False if the request has been answered instead.
Result<bool> truncate_by_path(Tree& tree, Request& request, const InodeRef& inode, uint64_t size);
Result<void> release_file(Tree& tree, const InodeRef& inode, Access access);

// Whether it is a small saved file whose pages Linux has not been given yet. Such a file is nearly always
// read whole, so giving them saves a request.
bool wants_pages(const Inode& inode);
// Blocks while the file is fetched.
Result<void> give_pages(Tree& tree, Inode& inode);

}  // namespace wick::mount
