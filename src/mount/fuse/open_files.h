// Operations on open files.
//
// Linux is not asked to pass `O_TRUNC` on, since it would then change its own size outside the file's lock.
// So such an open is followed by a truncation that names no handle.
#pragma once

#include "mount/files/handles.h"
#include "mount/fuse/name_changes.h"
#include "mount/tree.h"

namespace wick::mount {

// For a small file that nothing had fetched ahead. Never blocks.
void fetch_siblings(Tree& tree, const Inode& file);

// Linux keeps sealed names, so no lookup need have noticed that a directory on the way has gone or been
// revoked.
Result<bool> has_lost_sealed_path(Tree& tree, InodeRef inode);

Result<void> open_file(Tree& tree, Request& request, const InodeRef& inode, int flags);
Result<void> create_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags);
// For `mknod`: the file is published at once, empty.
Result<void> make_file(Tree& tree, Request& request, const Place& place, uint32_t mode);
Result<void> read_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t offset, size_t size);
Result<void> write_file(Tree& tree, Request& request, Inode& inode, const Write& write);
// The handle is 0 for a truncation by name. False if the request has been answered instead.
Result<bool> truncate_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t size,
                           uint64_t handle);

// Whether it is a small saved file whose pages Linux has not been given yet. Such a file is nearly always
// read whole, so giving them saves a request.
bool wants_pages(const Inode& inode);
// Blocks while the file is fetched.
Result<void> give_pages(Tree& tree, Inode& inode);

}  // namespace wick::mount
