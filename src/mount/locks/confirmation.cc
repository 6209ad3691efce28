#include "mount/locks/confirmation.h"

#include <cerrno>

#include "protocol/safety_times.h"

namespace wick::mount {

Result<void> confirm_locks(Tree& tree, Request& request, const InodeRef& file) {
  std::set<FileLock::Kind> kinds;
  tree.locks.for_each_held([&](const FileLock& lock, const LockRanges&, const Inode&) {
    if (lock.serial() == file->serial) kinds.insert(lock.kind());
  });
  const Instant deadline = tree.loop.now() + kClaimSilence;
  for (const FileLock::Kind kind : kinds) tree.locks.lock_of(file->serial, kind)->check_by(deadline);
  if (!tree.locks.admits_change(request.thread())) return request.refuse(ENOLCK);
  request.answer_with(fuse_ioctl_out{});
  return {};
}

}  // namespace wick::mount
