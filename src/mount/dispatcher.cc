#include "mount/dispatcher.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "mount/lookups.h"
#include "mount/name_changes.h"
#include "mount/open_files.h"
#include "mount/permissions.h"

namespace wick::mount {
namespace {

// Processes bound the rest of Linux's requests, since each waits for its own.
constexpr unsigned kMaxBackgroundRequests = 64;

Dispatcher& dispatcher_at(void* owner) { return **static_cast<std::optional<Dispatcher>*>(owner); }
Dispatcher& dispatcher(fuse_req_t raw) { return dispatcher_at(fuse_req_userdata(raw)); }
InodeRef inode_at(fuse_req_t raw, fuse_ino_t id) { return dispatcher(raw).tree.inodes.at(id); }
Place place_at(fuse_req_t raw, fuse_ino_t parent, const char* name) { return {inode_at(raw, parent), name}; }
// These two are for names that may come to stand for a draft.
Place draft_place(fuse_req_t raw, fuse_ino_t parent, const char* name) {
  dispatcher(raw).tree.index.hide(name);
  return place_at(raw, parent, name);
}
InodeRef changing_inode(fuse_req_t raw, fuse_ino_t id) {
  InodeRef inode = inode_at(raw, id);
  dispatcher(raw).tree.index.hide(inode->entry.name);
  return inode;
}
Access access_of(const fuse_file_info* file) { return static_cast<Access>(file->fh); }

// Runs `operation(tree, request, arguments...)`. Success with no answer is answered as plain success.
template <typename Operation, typename... Arguments>
void start(fuse_req_t raw, Operation&& operation, Arguments... arguments) {
  Dispatcher& owner = dispatcher(raw);
  auto request = std::make_unique<Request>(owner.tree.loop, owner.tree.processes, raw);
  owner.threads.spawn([&owner, operation = std::forward<Operation>(operation), request = std::move(request),
                       ... arguments = std::move(arguments)] {
    const Result<void> outcome = operation(owner.tree, *request, arguments...);
    if (!outcome) request->refuse(outcome.error());
    request->answer();
  });
}

void on_init(void* owner, fuse_conn_info* connection) {
  dispatcher_at(owner).tree.kernel_cache.set_can_expire((connection->capable & FUSE_CAP_EXPIRE_ONLY) != 0);
  // Locks are asked for in order to refuse them: Linux's own would not exclude other machines.
  constexpr unsigned kWanted = FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_ATOMIC_O_TRUNC |
                               FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO |
                               FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_EXPLICIT_INVAL_DATA | FUSE_CAP_POSIX_LOCKS |
                               FUSE_CAP_FLOCK_LOCKS;
  connection->want = connection->capable & kWanted;
  connection->max_write = kMaxWrite;
  connection->max_background = kMaxBackgroundRequests;
  connection->congestion_threshold = kMaxBackgroundRequests;
  connection->time_gran = 1;
}

void on_setattr(fuse_req_t raw, fuse_ino_t id, struct stat* values, int which, fuse_file_info* file) {
  const auto change = [values = *values, which, open = file != nullptr](
                          Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    if ((which & FUSE_SET_ATTR_SIZE) == 0) return set_attributes(tree, request, inode, values, which);
    if (open && inode->writing) {
      WICK_TRY(tree.drafts.truncate(*inode, values.st_size));
    } else if (!WICK_TRY(truncate_closed_file(tree, request, inode, values.st_size))) {
      return {};
    }
    return set_attributes(tree, request, inode, values, which & FUSE_SET_ATTR_MODE);
  };
  start(raw, change, changing_inode(raw, id));
}

void on_write(fuse_req_t raw, fuse_ino_t id, const char* data, size_t size, off_t offset,
              fuse_file_info* file) {
  const WriteKind by_call = (file->flags & O_APPEND) != 0 ? WriteKind::appended : WriteKind::placed;
  const WriteKind kind = file->writepage != 0 ? WriteKind::mapped : by_call;
  const auto write = [=, access = access_of(file), message = dispatcher(raw).message](
                         Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    WICK_TRY(tree.drafts.write(*inode, request.thread(), offset, {data, size}, kind));
    // The file has found a reader since this handle was opened.
    if (access == Access::write_direct && inode->may_have_pages)
      WICK_TRY(tree.kernel_cache.drop_pages(*inode, offset, size, tree.client.deadline()));
    request.answer_with(fuse_write_out{.size = static_cast<uint32_t>(size)});
    return {};
  };
  start(raw, write, inode_at(raw, id));
}

void on_fallocate(fuse_req_t raw, fuse_ino_t id, int mode, off_t offset, off_t size,
                  fuse_file_info* /*file*/) {
  const auto extend = [=](Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    if (mode != 0) return request.refuse(EOPNOTSUPP);
    const uint64_t end = offset + size;
    return end > inode->entry.size ? tree.drafts.truncate(*inode, end) : Result<void>();
  };
  start(raw, extend, inode_at(raw, id));
}

void on_flush(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
  const auto flush = [access = access_of(file)](Tree& tree, Request& request, const InodeRef& inode) {
    return access != Access::read ? tree.drafts.flush(*inode, request.thread()) : Result<void>();
  };
  start(raw, flush, inode_at(raw, id));
}

// Nobody waits for the answer, and holding it back would hold up Linux's other background requests.
void on_release(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
  const auto release = [access = access_of(file)](Tree& tree, Request& request, const InodeRef& inode) {
    request.answer();
    return release_file(tree, inode, access);
  };
  start(raw, release, inode_at(raw, id));
}

void on_opendir(fuse_req_t raw, fuse_ino_t id, fuse_file_info* /*file*/) {
  const auto open = [&owner = dispatcher(raw)](Tree& tree, Request& request, const InodeRef& inode) {
    if (const int refusal = refusal_by_mode(tree, request, *inode, R_OK)) return request.refuse(refusal);
    const uint64_t handle = owner.next_listing++;
    if (request.answer_with(fuse_open_out{.fh = handle}))
      owner.listings[handle] = std::make_shared<Listing>(inode);
    return Result<void>();
  };
  start(raw, open, inode_at(raw, id));
}

template <bool kPlus>
void on_readdir(fuse_req_t raw, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* file) {
  start(raw, [=, listing = dispatcher(raw).listings.at(file->fh)](Tree& tree, Request& request) {
    return listing->read(tree, request, offset, size, kPlus);
  });
}

void add_name_operations(fuse_lowlevel_ops& on) {
  using Id = fuse_ino_t;
  on.lookup = [](fuse_req_t raw, Id parent, const char* name) {
    start(raw, lookup, inode_at(raw, parent), std::string(name));
  };
  on.forget = [](fuse_req_t raw, Id id, uint64_t lookups) {
    dispatcher(raw).tree.inodes.forget(id, lookups);
    fuse_reply_none(raw);
  };
  on.getattr = [](fuse_req_t raw, Id id, fuse_file_info*) { start(raw, get_attributes, inode_at(raw, id)); };
  on.setattr = on_setattr;
  on.access = [](fuse_req_t raw, Id id, int access) { start(raw, check_access, inode_at(raw, id), access); };
  on.readlink = [](fuse_req_t raw, Id id) {
    fuse_reply_readlink(raw, inode_at(raw, id)->entry.content.c_str());
  };
  on.mknod = [](fuse_req_t raw, Id parent, const char* name, mode_t mode, dev_t) {
    start(raw, make_file, draft_place(raw, parent, name), mode);
  };
  on.mkdir = [](fuse_req_t raw, Id parent, const char* name, mode_t mode) {
    start(raw, make_directory, place_at(raw, parent, name), mode & ALLPERMS);
  };
  on.symlink = [](fuse_req_t raw, const char* points_to, Id parent, const char* name) {
    start(raw, make_symlink, place_at(raw, parent, name), std::string(points_to));
  };
  on.unlink = [](fuse_req_t raw, Id parent, const char* name) {
    start(raw, remove_name, place_at(raw, parent, name), Removal::not_directory);
  };
  on.rmdir = [](fuse_req_t raw, Id parent, const char* name) {
    start(raw, remove_name, place_at(raw, parent, name), Removal::only_directory);
  };
  on.rename = [](fuse_req_t raw, Id parent, const char* name, Id new_parent, const char* new_name,
                 unsigned flags) {
    start(raw, move_name, place_at(raw, parent, name), draft_place(raw, new_parent, new_name), flags);
  };
  on.link = [](fuse_req_t raw, Id, Id, const char*) { fuse_reply_err(raw, EPERM); };
  on.opendir = on_opendir;
  on.readdir = on_readdir<false>;
  on.readdirplus = on_readdir<true>;
  on.releasedir = [](fuse_req_t raw, Id, fuse_file_info* file) {
    dispatcher(raw).listings.erase(file->fh);
    fuse_reply_err(raw, 0);
  };
  on.statfs = [](fuse_req_t raw, Id) { start(raw, report_space); };
}

void add_file_operations(fuse_lowlevel_ops& on) {
  using Id = fuse_ino_t;
  on.open = [](fuse_req_t raw, Id id, fuse_file_info* file) {
    const bool only_reads = (file->flags & (O_ACCMODE | O_TRUNC | O_CREAT)) == O_RDONLY;
    start(raw, open_file, only_reads ? inode_at(raw, id) : changing_inode(raw, id), file->flags);
  };
  on.create = [](fuse_req_t raw, Id parent, const char* name, mode_t mode, fuse_file_info* file) {
    start(raw, create_file, draft_place(raw, parent, name), mode, file->flags);
  };
  on.read = [](fuse_req_t raw, Id id, size_t size, off_t offset, fuse_file_info*) {
    start(raw, read_file, inode_at(raw, id), offset, size);
  };
  on.write = on_write;
  on.fallocate = on_fallocate;
  on.fsync = [](fuse_req_t raw, Id id, int, fuse_file_info*) {
    const auto sync = [](Tree& tree, Request&, const InodeRef& inode) { return tree.drafts.sync(*inode); };
    start(raw, sync, inode_at(raw, id));
  };
  on.flush = on_flush;
  on.release = on_release;
  on.getlk = [](fuse_req_t raw, Id, fuse_file_info*, struct flock*) { fuse_reply_err(raw, ENOLCK); };
  on.setlk = [](fuse_req_t raw, Id, fuse_file_info*, struct flock* lock, int) {
    fuse_reply_err(raw, lock->l_type == F_UNLCK ? 0 : ENOLCK);
  };
  on.flock = [](fuse_req_t raw, Id, fuse_file_info*, int kind) {
    fuse_reply_err(raw, (kind & LOCK_UN) != 0 ? 0 : ENOLCK);
  };
}

}  // namespace

// What is left out gets ENOSYS, after which Linux stops asking: extended attributes, above all.
const fuse_lowlevel_ops& Dispatcher::operations() {
  static const fuse_lowlevel_ops table = [] {
    fuse_lowlevel_ops on = {.init = on_init};
    add_name_operations(on);
    add_file_operations(on);
    return on;
  }();
  return table;
}

}  // namespace wick::mount
