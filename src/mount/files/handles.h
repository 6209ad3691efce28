// The handles of open files.
//
// A file's readers and writers share one inode. Only a log's followers get their own, as followers.h says. An
// open is sent back for another inode with `ESTALE`, which Linux allows once for each open. So no inode is
// given up while a writer is on its way to it.
#pragma once

#include "mount/files/core.h"

namespace wick::mount {

// An `append` handle cannot read or be mapped.
enum class Access : uint8_t { read = 0, write = 1, append = 2 };
Access access_for(int flags);

// A handle has its access in the low 8 bits, its opener's thread in the next 22, and
// then a count that tells it from others. So nothing need be kept for it.
inline uint64_t new_handle(Inodes& inodes, pid_t opener) {
  return inodes.number_open() << 30 | static_cast<uint64_t>(opener) << 8;
}
inline Access access_in(uint64_t handle) { return static_cast<Access>(handle & 0xff); }
inline pid_t opener_in(uint64_t handle) { return static_cast<pid_t>(handle >> 8 & 0x3fffff); }

// Once a draft exists, it has the file's bytes.
inline Draft* draft_of(const Inode& inode) { return inode.writing ? inode.writing->draft.get() : nullptr; }

// For each open, given whether the file's bytes can be read. True if the call has been answered, so that
// Linux looks for another inode or gives up. Blocks.
bool sends_open_back(Core& core, Call& call, Inode& inode, Access access, const Result<void>& readable);

// Each of these three counts a handle, which `release_file` ends.
void add_handle(Core& core, Inode& inode);
// False if the call has been answered instead. Blocks.
bool add_writer(Core& core, Call& call, Inode& inode, int flags, uint64_t handle);
struct NewFile {
  uint32_t mode = 0;
  int flags = 0;
  uint64_t handle = 0;
  std::unique_ptr<Reservation> reservation = nullptr;
  bool hides_entry = false;
};
InodeRef add_new_file(Core& core, const Call& call, const Place& place, NewFile file);

// The rest block. This one follows `Drafts::write`, which gave the offset, and the answer to Linux.
Result<void> after_write(Core& core, Inode& inode, const Write& write, std::optional<uint64_t> offset,
                         bool was_heard);
// False if the call has been answered instead.
Result<bool> truncate_by_handle(Core& core, Call& call, Inode& inode, uint64_t size, uint64_t handle);
Result<void> release_file(Core& core, const InodeRef& inode, uint64_t handle);

}  // namespace wick::mount
