#include "mount/freshness/kernel_cache.h"

#include <sys/uio.h>

#include <array>
#include <map>

#include "mount/fuse/detached.h"

namespace wick::mount {
namespace {

constexpr Duration kPatience = 500ms;
constexpr Duration kEvictionPause = 100ms;

// Has Linux forget those of these inodes that nothing uses. That is the only safe way to be rid of a
// directory, which may be some program's working one. It came with Linux 6.18, and earlier ones refuse it.
void prune(fuse_session* session, std::vector<uint64_t>& ids) {
  constexpr int kNotifyPrune = 9;
  std::array<uint32_t, 4> count = {static_cast<uint32_t>(ids.size())};  // `fuse_notify_prune_out`
  const size_t bytes = ids.size() * sizeof(uint64_t);
  fuse_out_header header = {static_cast<uint32_t>(sizeof header + sizeof count + bytes), kNotifyPrune, 0};
  const std::array<iovec, 3> parts = {
      {{&header, sizeof header}, {&count, sizeof count}, {ids.data(), bytes}}};
  std::ignore = writev(fuse_session_fd(session), parts.data(), parts.size());
}

}  // namespace

// A thread that waits for the directory's lock cannot be killed, and keeps the connection open. If a request
// in progress held that lock and the node were killed, neither side could ever end. So this waits for those
// requests before it notifies Linux.
void KernelCache::evict(const InodeRef& parent, std::vector<std::string> names) {
  const Instant deadline = loop_.now() + kPatience;
  if (!unlocked_.wait_for([&] { return parent->directory->requests == 0; }, deadline)) return;
  loop_.counter("mount_invalidations_total") += std::ssize(names);
  run_detached(loop_, deadline, [session = session_, id = parent->id, names = std::move(names)] {
    for (const std::string& name : names)
      fuse_lowlevel_notify_inval_entry(session.get(), id, name.c_str(), name.size());
  });
}

void KernelCache::limit_inodes(size_t limit) {
  if (inodes_.size() <= limit || loop_.now() < next_eviction_) return;
  next_eviction_ = kNever;
  threads_.spawn([this, excess = inodes_.size() - limit * 3 / 4] {
    std::map<InodeRef, std::vector<std::string>> batches;
    for (const InodeRef& inode : inodes_.idle(excess)) batches[inode->parent].push_back(inode->entry.name);
    for (auto& [parent, names] : batches) evict(parent, std::move(names));
    run_detached(loop_, loop_.now() + kPatience,
                 [session = session_, ids = inodes_.childless()]() mutable { prune(session.get(), ids); });
    next_eviction_ = loop_.now() + kEvictionPause;
  });
}

void KernelCache::push_pages(const Inode& inode, std::string_view bytes, uint64_t offset) {
  fuse_bufvec pages = {.count = 1, .buf = {{.size = bytes.size(), .mem = const_cast<char*>(bytes.data())}}};
  fuse_lowlevel_notify_store(session_.get(), inode.id, static_cast<off_t>(offset), &pages,
                             FUSE_BUF_NO_SPLICE);
}

void KernelCache::lengthen(const Inode& inode, uint64_t size, char last, Instant deadline) {
  const auto offset = static_cast<off_t>(size - 1);
  run_detached(loop_, deadline, [=, session = session_, id = inode.id]() mutable {
    fuse_bufvec byte = {.count = 1, .buf = {{.size = 1, .mem = &last}}};
    fuse_lowlevel_notify_store(session.get(), id, offset, &byte, FUSE_BUF_NO_SPLICE);
  });
  drop_attributes(inode);
}

// The drop runs on a separate thread, because it waits for pages that are being read, and those reads need
// the loop.
Result<void> KernelCache::drop_pages(const Inode& inode, off_t offset, size_t size, Instant deadline) {
  const auto drop = [=, session = session_, id = inode.id] {
    fuse_lowlevel_notify_inval_inode(session.get(), id, offset, static_cast<off_t>(size));
  };
  if (!fills_.outwait(inode.id, deadline) || !run_detached(loop_, deadline, drop))
    return fail(Code::io, "Linux did not drop the file's old pages");
  return {};
}

}  // namespace wick::mount
