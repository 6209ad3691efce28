#include "mount/lookups.h"

#include <sys/stat.h>

#include <cerrno>

#include "mount/permissions.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

Result<Leased<std::optional<Entry>>> find_entry(Tree& tree, const Inode& parent, const std::string& name) {
  const uint64_t changes = parent.directory->changes;
  auto found = WICK_TRY(tree.read([&](const Client& client) {
    return client.session.name_cache().lookup(client, parent.entry.capability, name);
  }));
  if (parent.directory->changes != changes) found.fresh_until = {};
  if (found.value) found.value->name = name;
  return found;
}

// Brings a directory's time up to date, and returns how long it stays so. A link to a directory that has
// gone must still be listed and removed, so only silence is an error.
Result<Instant> refresh_time(Tree& tree, Inode& inode) {
  const uint64_t changes = inode.directory->changes;
  auto time = tree.read([&](const Client& client) {
    return client.session.name_cache().directory_time(client, inode.entry.capability);
  });
  if (!time) {
    if (is_silence(time.error())) return fail(std::move(time).error());
    return Instant();
  }
  inode.entry.modified = time->value;
  return inode.directory->changes == changes ? time->fresh_until : Instant();
}

void answer_attributes(Tree& tree, Request& request, const Inode& inode, Instant fresh_until) {
  fuse_attr_out out = {.attr = tree.inodes.attributes(inode)};
  const TimeoutField timeout = {&out.attr_valid, &out.attr_valid_nsec,
                                inode.directory ? tree.for_linux(fresh_until) : kNever};
  request.answer_with(out, {&timeout, 1});
}

// Times beyond what 64 bits of nanoseconds hold become the nearest that fits, as on other file systems.
int64_t nanoseconds_of(const timespec& time) {
  constexpr int64_t kLimit = INT64_MAX / std::nano::den - 1;
  return std::clamp<int64_t>(time.tv_sec, -kLimit, kLimit) * std::nano::den + time.tv_nsec;
}

Result<void> change_attributes(Tree& tree, Inode& inode, const NameOptions& options) {
  const auto turn = take_turn(tree.loop, inode);
  const InodeRef parent = inode.parent;
  if (parent && !inode.unpublished()) {
    const Result<void> changed = tree.drafts.set_saved_attributes(inode, options);
    // Linux may have the name from an inode of a later version, unless it is a directory's.
    if (inode.directory) {
      tree.kernel_cache.changed(parent, std::string(inode.entry.name));
    } else {
      inode.uncached_until = tree.loop.now() + kUncachedAfterChange;
      tree.kernel_cache.drop(*parent, std::string(inode.entry.name));
    }
    WICK_TRY(changed);
  } else if (inode.id == FUSE_ROOT_ID) {
    // The root has no entry to keep a mode in, so that lasts only as long as the mount.
    const Target root = {inode.entry.capability};
    if (options.modified) WICK_TRY(Names(tree.client).set_attributes(root, {.modified = options.modified}));
  } else {
    inode.entry.changed = tree.loop.wall_time();
  }
  inode.entry.mode = options.mode.value_or(inode.entry.mode);
  inode.entry.modified = options.modified.value_or(inode.entry.modified);
  return {};
}

}  // namespace

Result<void> lookup(Tree& tree, Request& request, const InodeRef& parent, const std::string& name) {
  if (name.size() > kMaxNameSize) return request.refuse(ENAMETOOLONG);
  const auto lock = tree.kernel_cache.lock_held(parent);
  const auto yielding = tree.lock_holders.add(request);
  if (tree.kernel_cache.checks_search()) refresh_mode(tree, *parent);
  if (const int refusal = refusal_by_mode(tree, request, *parent, X_OK)) return request.refuse(refusal);
  Found found = {tree.inodes.unpublished(*parent, name)};
  if (!found.inode) {
    const auto entry = WICK_TRY(find_entry(tree, *parent, name));
    found = {tree.inodes.unpublished(*parent, name), entry.fresh_until};
    if (!found.inode && entry.value) found.inode = tree.inodes.find_or_add(parent, *entry.value);
  }
  if (found.inode && found.inode->directory && std::exchange(found.inode->directory->to_be_removed, false)) {
    tree.kernel_cache.clear(found.inode);
    found.fresh_until = {};
  }
  tree.index.looked_up(*parent, name);
  tree.answer_entry(request, parent, name, found);
  return {};
}

// Whoever sits in a directory need not be able to read its parent, so this cannot fail.
Instant refresh_mode(Tree& tree, Inode& directory) {
  const InodeRef parent = directory.parent;
  Instant& fresh_until = directory.directory->mode_fresh_until;
  if (!parent) return fresh_until = kNever;
  const auto found = find_entry(tree, *parent, std::string(directory.entry.name));
  if (!found || !found->value || found->value->capability != directory.entry.capability) {
    // It has been moved to where this mount does not know, and keeps the mode that it had.
    fresh_until = found ? found->fresh_until : Instant();
    return {};
  }
  if (found->value->version >= directory.entry.version) {
    directory.entry.version = found->value->version;
    directory.entry.mode = found->value->mode;
    directory.entry.changed = found->value->changed;
  }
  return fresh_until = found->fresh_until;
}

Result<void> get_attributes(Tree& tree, Request& request, const InodeRef& inode) {
  Instant fresh_until = kNever;
  if (inode->directory) {
    const InodeRef parent = inode->parent;
    const uint64_t changes = parent ? parent->directory->changes : 0;
    fresh_until = refresh_mode(tree, *inode);
    fresh_until = std::min(fresh_until, WICK_TRY(refresh_time(tree, *inode)));
    if (parent && parent->directory->changes != changes) fresh_until = {};
  }
  answer_attributes(tree, request, *inode, fresh_until);
  return {};
}

Result<void> set_attributes(Tree& tree, Request& request, const InodeRef& inode, const struct stat& values,
                            int which) {
  if ((which & FUSE_SET_ATTR_UID) != 0 && values.st_uid != tree.inodes.uid()) return request.refuse(EPERM);
  if ((which & FUSE_SET_ATTR_GID) != 0 && values.st_gid != tree.inodes.gid()) return request.refuse(EPERM);
  NameOptions options;
  const uint32_t mode = values.st_mode & ALLPERMS;
  if ((which & FUSE_SET_ATTR_MODE) != 0) options.mode = mode;
  if ((which & FUSE_SET_ATTR_MTIME) != 0) options.modified = nanoseconds_of(values.st_mtim);
  if ((which & FUSE_SET_ATTR_MTIME_NOW) != 0) options.modified = tree.loop.wall_time();
  if (options.mode || options.modified) {
    const int refusal = refusal_by_rights(inode->parent ? *inode->parent : *inode);
    if (refusal != 0 && (inode->parent || inode->directory)) return request.refuse(refusal);
    const auto lock = tree.kernel_cache.lock_held(inode);
    const auto yielding = tree.lock_holders.add(request);
    const auto open = tree.open_changes.begin();
    const Result<void> changed = change_attributes(tree, *inode, options);
    if (!changed) tree.open_changes.failed(inode->entry.name, changed.error());
    WICK_TRY(changed);
    // Linux holds the directory's lock for this call, so the names in it cannot be dropped.
    if (inode->directory && (inode->entry.mode & S_IXUSR) == 0 && tree.kernel_cache.checks_search())
      tree.loop.sleep_until(KernelCache::holds_any_until(*inode));
  }
  answer_attributes(tree, request, *inode, {});
  return {};
}

Result<void> report_space(Tree& tree, Request& request) {
  constexpr uint32_t kUnit = 4096;
  const Files::Space space = WICK_TRY(tree.read([](const Client& client) { return Files(client).space(); }));
  // Names are limited only by space, and counts of 0 say so.
  request.answer_with(fuse_statfs_out{.st = {.blocks = space.total / kUnit,
                                             .bfree = space.free / kUnit,
                                             .bavail = space.free / kUnit,
                                             .bsize = kUnit,
                                             .namelen = kMaxNameSize,
                                             .frsize = kUnit}});
  return {};
}

}  // namespace wick::mount
