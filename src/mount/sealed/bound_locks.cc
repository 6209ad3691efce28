#include "mount/sealed/bound_locks.h"

#include <fcntl.h>

#include "mount/fuse/open_files.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostFiles = 1024;
constexpr Duration kLookPeriod = 25ms;
constexpr uint64_t kFarByte = uint64_t{1} << 61;

}  // namespace

BoundLocks::BoundLocks(Tree& tree, Bindings::Order order)
    : tree_(tree), order_(std::move(order)), turn_(tree.loop, 1), watcher_(tree.loop), threads_(tree.loop) {}

void BoundLocks::set(std::unique_ptr<Request> request, InodeRef inode, uint64_t owner, int how) {
  threads_.spawn([this, request = std::move(request), inode = std::move(inode), owner, how] {
    release_closed();
    const uint64_t handle = handle_for(request->thread(), inode, owner);
    const Result<void> outcome = handle == 0
                                     ? request->refuse(ENOLCK)
                                     : tree_.locks.set(*request, inode, flock_call(owner, handle, how));
    if (!outcome) request->refuse(outcome.error());
    request->answer();
  });
}

uint64_t BoundLocks::handle_for(pid_t thread, const InodeRef& inode, uint64_t owner) {
  const Semaphore::Held turn = turn_.acquire();
  if (const auto found = files_.find(owner); found != files_.end()) return found->second.handle;
  if (files_.size() == kMostFiles) return 0;
  const TreeOrder order = {.kind = TreeOrder::Kind::mark,
                           .thread = thread,
                           .mark = static_cast<off_t>(kFarByte + tree_.loop.random_below(kFarByte))};
  Descriptor probe = order_(order).value_or(Descriptor());
  if (!probe) return 0;
  // Its opener is unknown, but is often the shell that has started the taker.
  const uint64_t handle =
      new_handle(tree_, tree_.processes.parent_of(thread)) | static_cast<uint64_t>(Access::read);
  files_.try_emplace(owner, inode, handle, order.mark, std::move(probe));
  if (watcher_.size() > 0) return handle;
  watcher_.spawn([this] {
    for (; !files_.empty(); release_closed()) tree_.loop.sleep_for(kLookPeriod);
  });
  return handle;
}

bool BoundLocks::is_closed(const OpenFile& file) {
  struct flock test = {.l_type = F_WRLCK, .l_start = file.mark, .l_len = 1};
  return fcntl(file.probe.get(), F_OFD_GETLK, &test) == 0 && test.l_type == F_UNLCK;
}

void BoundLocks::release_closed() {
  const Semaphore::Held turn = turn_.acquire();
  for (auto at = files_.begin(); at != files_.end();) {
    const OpenFile& file = at->second;
    if (!is_closed(file)) {
      ++at;
      continue;
    }
    // Nobody waits for a release, and the job hears of a failed save from its drafts.
    std::ignore = tree_.locks.release(*file.inode, file.handle, [] { return Result<void>(); });
    at = files_.erase(at);
  }
}

}  // namespace wick::mount
