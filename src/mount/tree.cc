#include "mount/tree.h"

#include <sys/stat.h>

#include <cerrno>

#include "mount/shared_indexes.h"

namespace wick::mount {
namespace {

// An inode takes about a quarter of this.
constexpr size_t kCacheBytesForEachInode = 2048;
constexpr size_t kFewestInodes = 1024;

}  // namespace

Tree::Tree(LinuxLoop& loop, const Client& user, const MountOptions& options,
           std::shared_ptr<fuse_session> session)
    : loop(loop),
      processes(loop, options.proc_descriptor),
      inodes(user.login.root, options.uid, options.gid),
      kernel_cache(loop, inodes, processes, std::move(session), options.uid != 0 || options.for_job),
      client{user.session, user.login, user.timeout, &kernel_cache},
      drafts(client, processes, kernel_cache, options.for_job),
      index(client, options.indexes == nullptr ? nullptr : options.indexes->for_root(user.login.root)),
      for_job(options.for_job) {}

std::array<TimeoutField, 2> Tree::describe(const Request& request, const InodeRef& parent,
                                           const std::string& name, const Found& found, fuse_entry_out& out) {
  Instant name_fresh_until = for_linux(found.fresh_until);
  // Linux does not check the directory's search bit for a name that it has cached.
  if (kernel_cache.checks_search()) {
    const bool searchable = (parent->entry.mode & S_IXUSR) != 0;
    name_fresh_until =
        std::min(name_fresh_until, searchable ? parent->directory->mode_fresh_until : Instant());
  }
  Instant attributes_fresh_until = {};
  if (const InodeRef& inode = found.inode) {
    if (!inode->directory) {
      attributes_fresh_until = kNever;
    } else if (const auto time = client.session.name_cache().known_directory_time(inode->entry.capability)) {
      inode->entry.modified = time->value;
      attributes_fresh_until = for_linux(std::min(found.fresh_until, time->fresh_until));
    }
    if (inode->uncached_until > loop.now() || inode->writing) name_fresh_until = {};
    inodes.remember(inode);
    kernel_cache.limit_inodes(
        std::max(client.session.options().file_cache_bytes / kCacheBytesForEachInode, kFewestInodes));
    out.nodeid = inode->id;
    out.attr = inodes.attributes(*inode);
  }
  kernel_cache.record(request.thread(), parent, name, name_fresh_until,
                      found.inode && found.inode->directory);
  return {{{&out.entry_valid, &out.entry_valid_nsec, name_fresh_until},
           {&out.attr_valid, &out.attr_valid_nsec, attributes_fresh_until}}};
}

Instant Tree::for_linux(Instant fresh_until) {
  return suspend_notice.given(loop.now()) ? Instant() : fresh_until;
}

bool Tree::answer_entry(Request& request, const InodeRef& parent, const std::string& name,
                        const Found& found) {
  fuse_entry_out out = {};
  const bool taken = request.answer_with(out, describe(request, parent, name, found, out));
  if (!taken) inodes.forget(out.nodeid, 1);
  return taken;
}

Result<void> Tree::ask_for_retry(Request& request) {
  std::erase_if(retrying, [&](const auto& item) { return item.second < loop.now(); });
  retrying[request.thread()] = client.deadline();
  ++loop.counter("mount_retries_total");
  return request.refuse(ESTALE);
}

bool Tree::is_retry(const Request& request) {
  const auto due = retrying.extract(request.thread());
  return due && due.mapped() >= loop.now();
}

}  // namespace wick::mount
