// Operations on open files.
//
// A file that somebody has open keeps its bytes. So a writer gets the same inode only if nobody else has it
// open, or if it is being written already; otherwise the writer is sent back for a new one.
#pragma once

#include "mount/name_changes.h"
#include "mount/tree.h"

namespace wick::mount {

// A handle is only this much, so nothing need be kept for it.
enum class Access : uint8_t { read = 0, write = 1, write_direct = 2 };

Result<void> open_file(Tree& tree, Request& request, const InodeRef& inode, int flags);
Result<void> create_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags);
// For `mknod`: the file is published at once, empty.
Result<void> make_file(Tree& tree, Request& request, const Place& place, uint32_t mode);
Result<void> read_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t offset, size_t size);
// For a truncation by name. False if the request has been answered instead.
Result<bool> truncate_closed_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t size);
Result<void> release_file(Tree& tree, const InodeRef& inode, Access access);

}  // namespace wick::mount
