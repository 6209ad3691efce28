#include "mount/open_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "client/files/hash_tree.h"
#include "client/permits.h"
#include "mount/permissions.h"

namespace wick::mount {
namespace {

// A file up to this size is nearly always read whole, so its pages go to Linux with the open.
constexpr uint64_t kPushLimit = 256 << 10;
// Linux sets this in the flags of the open that `execve` makes.
constexpr int kOpenToExecute = 040;

// Once a draft exists, it has the file's bytes.
Draft* draft_of(const Inode& inode) { return inode.writing ? inode.writing->draft.get() : nullptr; }

void add_handle(Tree& tree, Inode& inode) {
  if (inode.handles++ == 0 && inode.entry.version != 0)
    inode.hold = Files(tree.client).hold(inode.entry.file());
}

fuse_open_out handle_for(Inode& inode, int flags) {
  const int mode = flags & O_ACCMODE;
  const bool only_reads = mode == O_RDONLY && (flags & (O_TRUNC | O_CREAT)) == 0;
  // What cannot be mapped or read need not pass through Linux's pages. But only that way does Linux
  // clear the set-id bits.
  if (mode == O_WRONLY && (inode.entry.mode & (S_ISUID | S_ISGID)) == 0 && !inode.may_have_pages) {
    return {.fh = static_cast<uint64_t>(Access::write_direct),
            .open_flags = FOPEN_KEEP_CACHE | FOPEN_DIRECT_IO};
  }
  inode.may_have_pages = true;
  if (only_reads)
    return {.fh = static_cast<uint64_t>(Access::read), .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
  return {.fh = static_cast<uint64_t>(Access::write), .open_flags = FOPEN_KEEP_CACHE};
}

// Linux may have the pages already, so this is where a revoked capability is noticed.
Result<void> check_readable(Tree& tree, Inode& inode) {
  if (draft_of(inode) != nullptr) return {};
  const File file = inode.entry.file();
  if (inode.pages_pushed || inode.handles > 0 || file.size == 0 || file.size > kPushLimit) {
    // A large file's first bytes travel while its permission is checked.
    if (!std::exchange(inode.pages_pushed, true)) Files(tree.client).prefetch({&file, 1});
    return tree.read([&](const Client& client) {
      return client.session.permits().check(file.capability, ObjectKind::file, kRead, client.deadline());
    });
  }
  // On a thread of its own, so that this file is asked for first and does not wait in a batch.
  Threads siblings(tree.loop);
  if (const InodeRef directory = inode.parent; directory && !tree.foreseeing) {
    siblings.spawn([&tree, directory] {
      const Inode& parent = directory->parent ? *directory->parent : *directory;
      tree.client.session.name_cache().note_read(tree.client, directory->entry.capability,
                                                 parent.entry.capability);
    });
  }
  const Bytes bytes =
      WICK_TRY(tree.read([&](const Client& client) { return Files(client).read(file, 0, file.size); }));
  siblings.join();
  const bool unchanged = !inode.writing && inode.entry.capability == file.capability;
  if (unchanged && inode.handles == 0 && !std::exchange(inode.pages_pushed, true)) {
    tree.kernel_cache.push_pages(inode, bytes.view());
  }
  return {};
}

// Counts a handle for writing. False if the request has been answered instead.
bool begin_writing(Tree& tree, Request& request, Inode& inode, int flags) {
  if (const int refusal = inode.parent ? refusal_by_rights(*inode.parent) : 0)
    return !request.refuse(refusal);
  const bool retry = tree.is_retry(request);
  const bool being_written = inode.writing && inode.writing->handles > 0;
  const bool spoiled = inode.writing && inode.writing->failure;
  if (!retry && inode.parent && (spoiled || (inode.handles > 0 && !being_written))) {
    inode.superseded = true;
    return !tree.ask_for_retry(request);
  }
  // The repeat of an open through /proc/PID/fd comes back to the same inode.
  if (!inode.writing) inode.superseded = false;
  add_handle(tree, inode);
  tree.drafts.open(inode, request.thread(), flags);
  return true;
}

Result<InodeRef> new_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags) {
  const auto lock = tree.kernel_cache.lock_held(place.parent);
  const auto yielding = tree.lock_holders.add(request);
  std::unique_ptr<Reservation> reservation;
  if ((flags & O_EXCL) != 0) reservation = WICK_TRY(tree.reserver.reserve(place.target().start, place.name));

  Entry entry = {.name = place.name, .kind = EntryKind::file, .mode = mode & ALLPERMS};
  entry.modified = entry.changed = tree.loop.wall_time();
  entry.serial = 2 + tree.loop.random_below(INT64_MAX - 2);
  InodeRef inode = tree.inodes.add(place.parent, entry);
  add_handle(tree, *inode);
  Writing& writing = tree.drafts.open(*inode, request.thread(), flags);
  writing.reservation = std::move(reservation);
  writing.started_afresh = (flags & O_TRUNC) != 0;
  tree.drafts.create(*inode);
  ++place.parent->directory->changes;
  place.parent->directory->cached_names.erase(place.name);
  return inode;
}

// The opener has gone without hearing of its handle, so nothing of the open may remain.
Result<void> undo_open(Tree& tree, const InodeRef& inode, Access access) {
  if (access != Access::read && inode->writing->handles == 1 && inode->unpublished()) {
    Inodes::unlink(*inode);
    inode->writing->release_reservation();
  }
  return release_file(tree, inode, access);
}

}  // namespace

Result<void> open_file(Tree& tree, Request& request, const InodeRef& inode, int flags) {
  const fuse_open_out handle = handle_for(*inode, flags);
  const auto access = static_cast<Access>(handle.fh);
  const bool truncates = (flags & O_TRUNC) != 0;
  const bool reads = (flags & O_ACCMODE) != O_WRONLY && (flags & kOpenToExecute) == 0;
  const int needs = (reads ? R_OK : 0) | (access != Access::read ? W_OK : 0);
  if (const int refusal = refusal_by_mode(tree, request, *inode, needs)) return request.refuse(refusal);
  if (!truncates && (flags & O_ACCMODE) != O_WRONLY) WICK_TRY(check_readable(tree, *inode));
  if (access == Access::read) {
    if ((flags & preload::kWantedInIndex) != 0) tree.index.wanted(inode);
    add_handle(tree, *inode);
  } else if (!begin_writing(tree, request, *inode, flags)) {
    return {};
  }
  const Result<void> ready = truncates ? tree.drafts.truncate(*inode, 0) : Result<void>();
  if (!ready) request.refuse(ready.error());
  return request.answer_with(handle) ? Result<void>() : undo_open(tree, inode, access);
}

Result<void> create_file(Tree& tree, Request& request, const Place& place, uint32_t mode, int flags) {
  if (const int refusal = refusal_to_change_names(tree, request, *place.parent))
    return request.refuse(refusal);
  const InodeRef inode = WICK_TRY(new_file(tree, request, place, mode, flags));
  struct {
    fuse_entry_out entry;
    fuse_open_out handle;
  } out = {{}, handle_for(*inode, flags | O_CREAT)};
  if (request.answer_with(out, tree.describe(request, place.parent, place.name, {inode}, out.entry)))
    return {};
  tree.inodes.forget(inode->id, 1);
  return undo_open(tree, inode, Access::write);
}

Result<void> make_file(Tree& tree, Request& request, const Place& place, uint32_t mode) {
  if (!S_ISREG(mode)) return request.refuse(EPERM);
  if (const int refusal = refusal_to_change_names(tree, request, *place.parent))
    return request.refuse(refusal);
  const InodeRef inode = WICK_TRY(new_file(tree, request, place, mode, O_WRONLY | O_EXCL));
  WICK_TRY(release_file(tree, inode, Access::write));
  tree.answer_entry(request, place.parent, place.name, {inode});
  return {};
}

Result<void> read_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t offset, size_t size) {
  const std::shared_ptr<Writing> writing = inode->writing;
  Draft* draft = draft_of(*inode);
  const File file = inode->entry.file();
  const auto parts = tree.read([&](const Client& client) -> Result<std::vector<Bytes>> {
    if (draft != nullptr) return std::vector{WICK_TRY(draft->read(offset, size))};
    // A chunk at a time, which saves copying them together.
    std::vector<Bytes> chunks;
    for (uint64_t at = offset; at < std::min(offset + size, file.size); at += chunks.back().size()) {
      const uint64_t length = std::min(offset + size - at, files::kChunkSize - at % files::kChunkSize);
      chunks.push_back(WICK_TRY(Files(client).read(file, at, length)));
    }
    return chunks;
  });
  if (!parts && parts.error().code == Code::not_found) return request.refuse(ESTALE);
  request.answer_in_parts(WICK_TRY(parts));
  return {};
}

Result<bool> truncate_closed_file(Tree& tree, Request& request, const InodeRef& inode, uint64_t size) {
  if (const int refusal = refusal_by_mode(tree, request, *inode, W_OK)) return !request.refuse(refusal);
  if (!begin_writing(tree, request, *inode, O_WRONLY)) return false;
  const Result<void> truncated = tree.drafts.truncate(*inode, size);
  WICK_TRY(release_file(tree, inode, Access::write));
  WICK_TRY(truncated);
  return true;
}

Result<void> release_file(Tree& tree, const InodeRef& inode, Access access) {
  Result<void> outcome = access != Access::read ? tree.drafts.release(*inode) : Result<void>();
  if (--inode->handles == 0) inode->hold = nullptr;
  return outcome;
}

}  // namespace wick::mount
