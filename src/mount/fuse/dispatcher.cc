#include "mount/fuse/dispatcher.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "client/claims/claimant.h"
#include "client/files/hash_tree.h"
#include "mount/files/followers.h"
#include "mount/files/membership.h"
#include "mount/files/revoked_folders.h"
#include "mount/freshness/reads_under_way.h"
#include "mount/fuse/dots.h"
#include "mount/fuse/hard_links.h"
#include "mount/fuse/lookups.h"
#include "mount/fuse/mapped_logs.h"
#include "mount/fuse/name_changes.h"
#include "mount/fuse/open_files.h"
#include "mount/fuse/page_reads.h"
#include "mount/fuse/permissions.h"
#include "mount/fuse/prefill.h"
#include "mount/fuse/set_ids.h"
#include "mount/outputs/output_guard.h"
#include "protocol/saving.h"

namespace wick::mount {
namespace {

// Linux stops reading ahead at this many. Processes bound the rest of its requests, since each waits for its
// own.
constexpr unsigned kCongestedRequests = 64;
// A release is a background request, and the barrier needs it queued at once. Linux lowers this to the user's
// limit.
constexpr unsigned kMaxBackgroundRequests = UINT16_MAX;

Dispatcher& dispatcher(fuse_req_t raw) {
  return **static_cast<std::optional<Dispatcher>*>(fuse_req_userdata(raw));
}
InodeRef inode_at(fuse_req_t raw, fuse_ino_t id) { return dispatcher(raw).tree.inodes.at(id); }
// Every request that may change something names it through these two.
Place changing_place(fuse_req_t raw, fuse_ino_t parent, const char* name) {
  Place place = {inode_at(raw, parent), name};
  dispatcher(raw).tree.index.will_change(*place.parent, place.name);
  return place;
}
InodeRef changing_inode(fuse_req_t raw, fuse_ino_t id) {
  InodeRef inode = inode_at(raw, id);
  dispatcher(raw).tree.index.will_change(*inode);
  return inode;
}
Access access_of(const fuse_file_info* file) { return access_in(file->fh); }

// Nothing for a request that no process waits for, or that waits for another process.
std::optional<Waits::Kind> wait_of(const Connection& connection) {
  const auto* header = reinterpret_cast<const fuse_in_header*>(connection.message().get());
  switch (header->opcode) {
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_ACCESS:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
      return proto::Waits::NAMES;
    case FUSE_OPEN:
    case FUSE_READ:
      return proto::Waits::BYTES;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_SETLKW:
      return std::nullopt;
    default:
      return proto::Waits::COMMITS;
  }
}

// The path that an operation's first arguments stand for.
std::string path_in() { return {}; }
std::string path_in(const Place& place, const auto&...) { return place.path(); }
std::string path_in(const InodeRef& inode, const auto&... rest) {
  if constexpr (std::is_same_v<std::tuple<decltype(rest)...>, std::tuple<const std::string&>>) {
    return Place{inode, rest...}.path();
  }
  return inode->parent ? Place{inode->parent, inode->entry.name}.path() : "/";
}

// Runs `operation(tree, request, arguments...)`. Success with no answer is answered as plain success.
template <typename Operation, typename... Arguments>
void start_even_if_fenced(fuse_req_t raw, Operation&& operation, Arguments... arguments) {
  Dispatcher& owner = dispatcher(raw);
  auto request = std::make_unique<Request>(owner.tree.loop, owner.tree.processes, raw);
  owner.threads.spawn([&owner, operation = std::forward<Operation>(operation), request = std::move(request),
                       wait = wait_of(owner.tree.connection), ... arguments = std::move(arguments)] {
    Tree& tree = owner.tree;
    const Instant began = tree.loop.now();
    const auto errand = tree.serving.errand_for(request->thread());
    const Result<void> outcome = operation(tree, *request, arguments...);
    if (!outcome) request->refuse(outcome.error());
    request->answer();
    if (request->outage() && !tree.inputs.is_lister(request->thread()))
      tree.drafts.failures().note_outage(path_in(arguments...), *request->outage());
    const Instant now = tree.loop.now();
    if (tree.processes.for_job() && wait && now >= began + Waits::kLeast &&
        !tree.inputs.is_lister(request->thread()))
      tree.waits.add_request(*wait, path_in(arguments...), began, now);
  });
}

Result<void> check_membership(const auto& /*other*/) { return {}; }
Result<void> check_membership(const InodeRef& inode) {
  return inode && inode->membership ? inode->membership->check() : Result<void>();
}
Result<void> check_membership(const Place& place) { return check_membership(place.parent); }

// As `past_revocations`, for a request about a file that is open or has a draft.
Result<void> by_working_path(Tree& /*tree*/, const auto& attempt, const auto&... /*other*/) {
  return attempt();
}
Result<void> by_working_path(Tree& tree, const auto& attempt, const InodeRef& file, const auto&... /*rest*/) {
  if (!file || file->directory || (!file->writing && file->handles == 0)) return attempt();
  // A job's close is answered before the servers could refuse it.
  if (has_lost_its_path(tree.client, *file)) find_working_path(tree.client, tree.inodes, *file);
  return past_revocations(tree.client, tree.inodes, *file, attempt);
}

template <typename Operation, typename... Arguments>
void start(fuse_req_t raw, Operation&& operation, Arguments&&... arguments) {
  if (dispatcher(raw).tree.locks.refuses(fuse_req_ctx(raw)->pid)) {
    fuse_reply_err(raw, EIO);
    return;
  }
  const auto until_fenced = [operation = std::forward<Operation>(operation)](
                                Tree& tree, Request& request, const auto&... rest) -> Result<void> {
    if (tree.locks.is_fenced_thread(request.thread())) return request.refuse(EIO);
    const auto attempt = [&]() -> Result<void> {
      Result<void> is_member;
      std::ignore = ((is_member = check_membership(rest)) && ...);
      if (!is_member) return is_member;
      const Claimant::Operation fenceable(*tree.client.claimant,
                                          [&] { return tree.locks.is_fenced_thread(request.thread()); });
      return operation(tree, request, rest...);
    };
    return by_working_path(tree, attempt, rest...);
  };
  start_even_if_fenced(raw, until_fenced, std::forward<Arguments>(arguments)...);
}

InodeRef folder_of(const auto& /*other*/) { return nullptr; }
InodeRef folder_of(const Place& place) { return place.parent; }
InodeRef folder_of(const InodeRef& inode) { return inode->directory ? inode : inode->parent; }

// As `past_revocations`, for all the folders of a request.
Result<void> in_folders_of(Tree& /*tree*/, const auto& attempt) { return attempt(); }
Result<void> in_folders_of(Tree& tree, const auto& attempt, const auto& first, const auto&... rest) {
  return past_revocations(tree.client, folder_of(first),
                          [&] { return in_folders_of(tree, attempt, rest...); });
}

// As `start`, for a request about an inode that a path may have reached by `..`.
template <typename Operation, typename... Arguments>
void start_on_path(fuse_req_t raw, Operation&& operation, Arguments&&... arguments) {
  const auto checked = [operation = std::forward<Operation>(operation)](Tree& tree, Request& request,
                                                                        const InodeRef& inode,
                                                                        const auto&... rest) -> Result<void> {
    const auto attempt = [&]() -> Result<void> {
      if (WICK_TRY(came_by_outdated_dots(tree, request.thread(), *inode))) return request.refuse(ESTALE);
      return operation(tree, request, inode, rest...);
    };
    return in_folders_of(tree, attempt, inode);
  };
  start(raw, checked, std::forward<Arguments>(arguments)...);
}

void add_place(Tree& /*tree*/, std::vector<Place>& /*places*/, const auto& /*other*/) {}
void add_place(Tree& tree, std::vector<Place>& places, const Place& place) {
  tree.output_times.note_change(places.emplace_back(place));
}
// A file that is only opened for writing, or given a mode, is still one of the job's sources.
void add_place(Tree& tree, std::vector<Place>& places, const InodeRef& inode) {
  places.push_back({inode->parent, inode->entry.name});
  if (inode->parent && has_new_bytes(*inode)) tree.output_times.note_change(places.back());
}

Result<void> settle_file(Tree& tree, const auto& first, const auto&... /*rest*/) {
  if constexpr (std::is_same_v<decltype(first), const InodeRef&>) {
    return HardLinks(tree).settle(*first);
  }
  return {};
}

Result<void> before_change(Tree& tree, const auto&... arguments) {
  WICK_TRY(settle_file(tree, arguments...));
  if (tree.outputs.empty()) return {};
  std::vector<Place> places;
  (add_place(tree, places, arguments), ...);
  return guard_outputs(tree, places);
}

void fence_draft(Tree& /*tree*/, const Request& /*request*/, const auto& /*other*/) {}
void fence_draft(Tree& tree, const Request& request, const InodeRef& inode) {
  tree.locks.fence_draft(*inode, request.thread());
}

Result<void> check_overlap(Tree& /*tree*/, const auto& /*other*/) { return {}; }
Result<void> check_overlap(Tree& tree, const Place& place) {
  return tree.overlap.is_passage(place.parent) ? tree.overlap.refuse(place) : Result<void>();
}
Result<void> check_overlap(Tree& tree, const InodeRef& inode) {
  const InodeRef& named = inode->link ? inode->link : inode;
  if (!tree.overlap.is_passage(named) && !tree.overlap.is_passage(named->parent)) return {};
  return tree.overlap.refuse({named->parent, named->entry.name});
}

// As `start`, for a request that may change the places and inodes among its arguments.
template <typename Operation, typename... Arguments>
void start_change(fuse_req_t raw, Operation&& operation, Arguments&&... arguments) {
  const auto guarded = [operation = std::forward<Operation>(operation)](Tree& tree, Request& request,
                                                                        const auto&... rest) -> Result<void> {
    Result<void> within;
    std::ignore = ((within = check_overlap(tree, rest)) && ...);
    if (!within) return within;
    const auto open = tree.open_changes.begin();
    const Finally fence([&] { (fence_draft(tree, request, rest), ...); });
    const auto attempt = [&]() -> Result<void> {
      WICK_TRY(before_change(tree, rest...));
      return operation(tree, request, rest...);
    };
    return in_folders_of(tree, attempt, rest...);
  };
  start(raw, guarded, std::forward<Arguments>(arguments)...);
}

// A job's earlier changes may have failed behind it.
Result<void> outcome_of_changes(const Tree& tree) {
  const std::optional<Error>& refusal = tree.client.claimant->refusal();
  return refusal ? fail(Code::io, refusal->message) : Result<void>();
}

// As `fsync` of every open file.
Result<void> save_everything(Tree& tree, Request& request) {
  for (const InodeRef& inode : tree.drafts.open_files()) {
    if (inode->writing && inode->writing->is_mappable)
      WICK_TRY(tree.kernel_cache.drop_pages(*inode, 0, 0, tree.client.deadline()));
    if (inode->unpublished()) WICK_TRY(before_change(tree, inode));
  }
  WICK_TRY(outcome_of_save(tree.drafts.publish_all([](const Inode&) { return true; })));
  for (const InodeRef& inode : tree.drafts.open_files()) {
    if (inode->writing->spoiled() && inode->parent) return fail(inode->writing->failure());
  }
  WICK_TRY(outcome_of_changes(tree));
  request.answer_with(fuse_ioctl_out{});
  return {};
}

Result<void> hear_of_instance(Tree& tree, Request& request, const InodeRef& /*any*/,
                              const InstanceNews& news) {
  WICK_TRY(tree.serving.hear(request.thread(), news));
  request.answer_with(fuse_ioctl_out{});
  return {};
}

Result<void> report_locks(Tree& tree, Request& request, const InodeRef& /*any*/, int descriptor) {
  return tree.locks.add_listener(request, descriptor);
}

void on_init(void* owner, fuse_conn_info* connection) {
  // Asynchronous direct writes are not asked for, since a write's thread must be waiting while `Privacy`
  // looks at it.
  constexpr unsigned kWanted = FUSE_CAP_ASYNC_READ | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_READDIRPLUS |
                               FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_CACHE_SYMLINKS |
                               FUSE_CAP_EXPLICIT_INVAL_DATA | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS |
                               FUSE_CAP_IOCTL_DIR;
  connection->want = connection->capable & kWanted;
  // See page_fills.h. Only a job's mount fills pages.
  if ((*static_cast<std::optional<Dispatcher>*>(owner))->tree.processes.for_job())
    connection->want &= ~FUSE_CAP_ASYNC_READ;
  connection->max_write = kMaxWrite;
  connection->max_background = kMaxBackgroundRequests;
  connection->congestion_threshold = kCongestedRequests;
  connection->time_gran = 1;
}

// A size is checked before anything else is done, so that its refusal changes nothing.
bool refuses_size(fuse_req_t raw, uint64_t size) {
  if (size > files::kMaxFileSize) fuse_reply_err(raw, EFBIG);
  return size > files::kMaxFileSize;
}

void on_setattr(fuse_req_t raw, fuse_ino_t id, struct stat* values, int which, fuse_file_info* file) {
  if (dispatcher(raw).tree.kernel_turns.takes_change(raw, id, *values, which)) return;
  if ((which & FUSE_SET_ATTR_SIZE) != 0 && refuses_size(raw, values->st_size)) return;
  const bool is_root = fuse_req_ctx(raw)->uid == 0 && !dispatcher(raw).tree.processes.for_job();
  drop_set_ids(*inode_at(raw, id), is_root, *values, which);
  const auto change = [values = *values, which, handle = file != nullptr ? file->fh : 0](
                          Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    if ((which & FUSE_SET_ATTR_MTIME) != 0) inode->only_touched = (which & FUSE_SET_ATTR_MTIME_NOW) != 0;
    if ((which & FUSE_SET_ATTR_SIZE) == 0) {
      if ((which & FUSE_SET_ATTR_MTIME) != 0)
        WICK_TRY(before_touch(tree, {inode->parent, inode->entry.name}));
      return set_attributes(tree, request, inode, values, which);
    }
    WICK_TRY(
        (values.st_size == 0 ? before_replacing : before_rewrite)(tree, {inode->parent, inode->entry.name}));
    if (!WICK_TRY(truncate_file(tree, request, inode, values.st_size, handle))) return {};
    return set_attributes(tree, request, inode, values, which & FUSE_SET_ATTR_MODE);
  };
  Drafts::note_lock_held(*inode_at(raw, id));
  start_change(raw, change, changing_inode(raw, id));
}

void on_write(fuse_req_t raw, fuse_ino_t id, const char* data, size_t size, off_t offset,
              fuse_file_info* file) {
  if (refuses_size(raw, offset + size)) return;
  const WriteKind by_call = (file->flags & O_APPEND) != 0 ? WriteKind::appended : WriteKind::placed;
  const WriteKind kind = file->writepage != 0 ? WriteKind::mapped : by_call;
  // Linux has the bytes in its pages already, and keeps whole ones whatever the answer is.
  const std::shared_ptr<bool> accepted(new bool(kind == WriteKind::mapped),
                                       [inode = inode_at(raw, id)](const bool* was) {
                                         inode->has_stale_pages |= !*std::unique_ptr<const bool>(was);
                                       });
  const auto write = [accepted, wanted = Write{static_cast<uint64_t>(offset), {data, size}, kind, file->fh},
                      message = dispatcher(raw).tree.connection.message()](
                         Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    if (wanted.kind == WriteKind::mapped && tree.locks.admits_stores(*inode))
      WICK_TRY(before_change(tree, inode));
    WICK_TRY(before_write(tree, *inode, wanted));
    WICK_TRY(write_file(tree, request, *inode, wanted));
    *accepted = true;
    return {};
  };
  // Linux drops a mapping's page if it is refused, and the thread that sends it may be anybody's.
  if (kind == WriteKind::mapped) return start_even_if_fenced(raw, write, inode_at(raw, id));
  start_change(raw, write, inode_at(raw, id));
}

void on_fallocate(fuse_req_t raw, fuse_ino_t id, int mode, off_t offset, off_t size, fuse_file_info* file) {
  const uint64_t handle = file->fh;
  const uint64_t end = offset + size;
  if (mode != 0) return static_cast<void>(fuse_reply_err(raw, EOPNOTSUPP));
  if (refuses_size(raw, end)) return;
  const auto extend = [=](Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
    if (end <= inode->entry.size) return {};
    WICK_TRY(before_rewrite(tree, {inode->parent, inode->entry.name}));
    WICK_TRY(tree.drafts.truncate(*inode, request, end, handle));
    return {};
  };
  start_change(raw, extend, inode_at(raw, id));
}

void on_flush(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
  const auto flush = [access = access_of(file), handle = file->fh, owner = file->lock_owner](
                         Tree& tree, Request& request, const InodeRef& inode) {
    if (access != Access::read) tree.outputs.note_close(*inode, request.thread(), tree.processes);
    // The release must be queued by the time that `close` returns.
    if (inode->writing) tree.connection.reads().wait([&](const Inode& each) { return &each == inode.get(); });
    // A failure bars the save.
    if (access != Access::read && inode->unpublished()) std::ignore = before_change(tree, inode);
    if (access != Access::read) before_close(tree, *inode);
    return outcome_of_save(tree.locks.flush(*inode, owner, request.thread(), handle, [&] {
      return access == Access::read ? Result<void>() : tree.drafts.flush(*inode, request.thread(), handle);
    }));
  };
  start_even_if_fenced(raw, flush, inode_at(raw, id));
}

// Nobody waits for the answer, and holding it back would hold up Linux's other background requests.
void on_release(fuse_req_t raw, fuse_ino_t id, fuse_file_info* file) {
  const auto release = [handle = file->fh](Tree& tree, Request& request, const InodeRef& inode) {
    request.answer();
    inode->readers.erase(handle);
    inode->write_handles.erase(handle);
    return tree.locks.release(*inode, handle, [&] { return release_file(tree.core, inode, handle); });
  };
  start_even_if_fenced(raw, release, inode_at(raw, id));
}

void on_opendir(fuse_req_t raw, fuse_ino_t id, fuse_file_info* /*file*/) {
  const auto open = [&owner = dispatcher(raw)](Tree& tree, Request& request,
                                               const InodeRef& inode) -> Result<void> {
    if (WICK_TRY(has_lost_sealed_path(tree, inode)) && !tree.retries.is_retry(request, inode.get()))
      return tree.retries.ask_for(request, inode.get());
    if (const int refusal = refusal_by_mode(tree, request, *inode, R_OK)) return request.refuse(refusal);
    if (tree.overlap.is_passage(inode))
      return tree.inputs.is_lister(request.thread()) ? request.refuse(EACCES) : check_overlap(tree, inode);
    const uint64_t handle = new_handle(tree.inodes, request.thread());
    if (!request.answer_with(fuse_open_out{.fh = handle})) return Result<void>();
    if (tree.inputs.is_lister(request.thread())) {
      owner.listings[handle] = std::make_shared<Prefill>(inode);
    } else {
      tree.inputs.listed(*inode);
      tree.output_times.note_listing(inode);
      owner.listings[handle] = std::make_shared<Listing>(inode, owner.listing_memory);
    }
    return Result<void>();
  };
  start_on_path(raw, open, inode_at(raw, id));
}

template <bool kPlus>
void on_readdir(fuse_req_t raw, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* file) {
  start(raw, [=, listing = dispatcher(raw).listings.at(file->fh)](Tree& tree, Request& request) {
    return listing->read(tree, request, offset, size, kPlus);
  });
}

// After ENOSYS, a workstation's Linux says that each file merely has no ACL, so `ls -l` walks every path
// twice. Linux's own question about capabilities comes once for each file only if the answer is ENODATA.
void on_getxattr(fuse_req_t raw, fuse_ino_t /*id*/, const char* name, size_t size) {
  Tree& tree = dispatcher(raw).tree;
  const bool wants_index =
      std::string_view(name) == preload::kOfferAttribute && size == sizeof(preload::IndexOffer);
  if (const auto offer = wants_index ? tree.index.offer() : std::nullopt) {
    fuse_reply_buf(raw, reinterpret_cast<const char*>(&*offer), size);
    return;
  }
  const int answer = std::string_view(name) == "security.capability" ? ENODATA : EOPNOTSUPP;
  fuse_reply_err(raw, tree.processes.for_job() ? ENOSYS : answer);
}

LockCall fcntl_call(const fuse_file_info* file, const struct flock& lock) {
  const auto start = static_cast<uint64_t>(lock.l_start);
  const LockMode mode = lock.l_type == F_WRLCK ? LockMode::exclusive : LockMode::shared;
  return {.owner = file->lock_owner,
          .handle = file->fh,
          .range = {start, lock.l_len == 0 ? LockRange::kEnd : start + lock.l_len,
                    lock.l_type == F_UNLCK ? LockMode::none : mode}};
}

void start_locking(fuse_req_t raw, fuse_ino_t id, const LockCall& call) {
  const auto set = [call](Tree& tree, Request& request, const InodeRef& inode) {
    return tree.locks.set(request, inode, call);
  };
  start(raw, set, inode_at(raw, id));
}

Result<void> confirm_locks(Tree& tree, Request& request, const InodeRef& file) {
  return tree.locks.confirm(request, *file);
}

Result<void> lock_folder(Tree& tree, Request& request, const InodeRef& folder, LockCall call) {
  const std::string success(sizeof(fuse_ioctl_out), '\0');
  call.success = success;
  WICK_TRY(tree.locks.set(request, folder, call));
  request.answer(success);
  return {};
}

void add_lock_operations(fuse_lowlevel_ops& on) {
  on.getlk = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, struct flock* lock) {
    const auto test = [call = fcntl_call(file, *lock)](Tree& tree, Request& request, const InodeRef& inode) {
      return tree.locks.test(request, inode, call);
    };
    start(raw, test, inode_at(raw, id));
  };
  on.setlk = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, struct flock* lock, int waits) {
    LockCall call = fcntl_call(file, *lock);
    call.waits = waits != 0;
    start_locking(raw, id, call);
  };
  on.flock = [](fuse_req_t raw, fuse_ino_t id, fuse_file_info* file, int how) {
    start_locking(raw, id, flock_call(file->lock_owner, file->fh, how));
  };
}

void add_name_operations(fuse_lowlevel_ops& on) {
  using Id = fuse_ino_t;
  on.lookup = [](fuse_req_t raw, Id parent, const char* name) {
    if (dispatcher(raw).tree.kernel_turns.takes_lookup(raw, parent, name)) return;
    start_on_path(raw, lookup, inode_at(raw, parent), std::string(name));
  };
  on.forget = [](fuse_req_t raw, Id id, uint64_t lookups) {
    dispatcher(raw).tree.inodes.forget(id, lookups);
    fuse_reply_none(raw);
  };
  on.getattr = [](fuse_req_t raw, Id id, fuse_file_info* file) {
    const auto describe = [by_handle = file != nullptr,
                           writes = file != nullptr && access_of(file) != Access::read](
                              Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
      if (by_handle) note_size_asker(*inode, request.thread());
      // No read of the end may begin while the file grows, since it could be given the zeros of the old last
      // page.
      std::ignore = tree.core.turns.wait_for_changes(*inode, tree.client.deadline());
      if (writes) return get_attributes(tree, request, inode);
      collect_all_stores(tree, *inode);
      catch_up(tree.core, *inode);
      if (has_lost_place(*inode)) return request.refuse(ESTALE);
      return get_attributes(tree, request, inode);
    };
    start_on_path(raw, describe, inode_at(raw, id));
  };
  on.setattr = on_setattr;
  on.access = [](fuse_req_t raw, Id id, int access) {
    // Linux asks this at every `chdir`.
    if (inode_at(raw, id)->directory && (access & X_OK) != 0) note_entered(*inode_at(raw, id));
    start_on_path(raw, check_access, inode_at(raw, id), access);
  };
  on.readlink = [](fuse_req_t raw, Id id) {
    dispatcher(raw).tree.output_times.note_read(*inode_at(raw, id));
    fuse_reply_readlink(raw, inode_at(raw, id)->entry.content.c_str());
  };
  on.mknod = [](fuse_req_t raw, Id parent, const char* name, mode_t mode, dev_t) {
    start_change(raw, make_file, changing_place(raw, parent, name), mode);
  };
  on.mkdir = [](fuse_req_t raw, Id parent, const char* name, mode_t mode) {
    start_change(raw, make_directory, changing_place(raw, parent, name), mode & ALLPERMS);
  };
  on.symlink = [](fuse_req_t raw, const char* points_to, Id parent, const char* name) {
    start_change(raw, make_symlink, changing_place(raw, parent, name), std::string(points_to));
  };
  on.unlink = [](fuse_req_t raw, Id parent, const char* name) {
    start_change(raw, remove_name, changing_place(raw, parent, name), Removal::not_directory);
  };
  on.rmdir = [](fuse_req_t raw, Id parent, const char* name) {
    start_change(raw, remove_name, changing_place(raw, parent, name), Removal::only_directory);
  };
  on.rename = [](fuse_req_t raw, Id parent, const char* name, Id new_parent, const char* new_name,
                 unsigned flags) {
    start_change(raw, move_name, changing_place(raw, parent, name), changing_place(raw, new_parent, new_name),
                 flags);
  };
  on.link = [](fuse_req_t raw, Id id, Id parent, const char* name) {
    dispatcher(raw).tree.output_times.note_read(*inode_at(raw, id));
    // The first name keeps its bytes, so it is no argument of the change.
    const auto link = [inode = changing_inode(raw, id)](Tree& tree, Request& request,
                                                        const Place& place) -> Result<void> {
      const auto lock = tree.kernel_cache.lock_held(place.parent);
      return make_link(tree, request, inode, place);
    };
    start_change(raw, link, changing_place(raw, parent, name));
  };
  on.opendir = on_opendir;
  on.readdir = on_readdir<false>;
  on.readdirplus = on_readdir<true>;
  on.releasedir = [](fuse_req_t raw, Id id, fuse_file_info* file) {
    const auto release = [handle = file->fh, listing = dispatcher(raw).listings.extract(file->fh).mapped()](
                             Tree& tree, Request& request, const InodeRef& folder) {
      request.answer();
      Result<void> unlocked = tree.locks.release(*folder, handle, [] { return Result<void>(); });
      listing->closed(tree);
      return unlocked;
    };
    start_even_if_fenced(raw, release, inode_at(raw, id));
  };
  on.fsyncdir = [](fuse_req_t raw, Id, int, fuse_file_info*) {
    start(raw, [](Tree& tree, Request&) {
      tree.drafts.wait_for_releases();
      return outcome_of_changes(tree);
    });
  };
  on.ioctl = [](fuse_req_t raw, Id id, unsigned call, void*, fuse_file_info* file, unsigned,
                const void* input, size_t size, size_t) {
    if (InstanceNews news; call == kTellOfInstance && size == sizeof news) {
      std::memcpy(&news, input, sizeof news);
      return start_even_if_fenced(raw, hear_of_instance, inode_at(raw, id), news);
    }
    if (int descriptor = 0; call == kReportLocks && size == sizeof descriptor) {
      std::memcpy(&descriptor, input, sizeof descriptor);
      return start_even_if_fenced(raw, report_locks, inode_at(raw, id), descriptor);
    }
    if (call == kSaveEverything) return start(raw, save_everything);
    if (call == kConfirmLocks) return start_even_if_fenced(raw, confirm_locks, inode_at(raw, id));
    if ((call & ~kFlockBits) == kLockFolder && inode_at(raw, id)->directory)
      return start(raw, lock_folder, inode_at(raw, id), flock_call(file->fh, file->fh, call & kFlockBits));
    fuse_reply_err(raw, ENOTTY);
  };
  on.getxattr = on_getxattr;
  on.statfs = [](fuse_req_t raw, Id) { start(raw, report_space); };
}

void add_file_operations(fuse_lowlevel_ops& on) {
  using Id = fuse_ino_t;
  on.open = [](fuse_req_t raw, Id id, fuse_file_info* file) {
    const bool only_reads = (file->flags & O_ACCMODE) == O_RDONLY;
    if ((file->flags & O_ACCMODE) != O_WRONLY)
      dispatcher(raw).tree.output_times.note_read(*inode_at(raw, id));
    dispatcher(raw).tree.index.will_open(*inode_at(raw, id));
    if (only_reads) return start(raw, open_file, inode_at(raw, id), file->flags);
    const InodeRef inode = changing_inode(raw, id);
    dispatcher(raw).tree.outputs.note_open({inode->parent, inode->entry.name}, file->flags,
                                           fuse_req_ctx(raw)->pid);
    start_change(raw, open_file, inode, file->flags);
  };
  on.create = [](fuse_req_t raw, Id parent, const char* name, mode_t mode, fuse_file_info* file) {
    dispatcher(raw).tree.outputs.note_open({inode_at(raw, parent), name}, file->flags,
                                           fuse_req_ctx(raw)->pid);
    start_change(raw, create_file, changing_place(raw, parent, name), mode, file->flags);
  };
  on.read = [](fuse_req_t raw, Id id, size_t size, off_t offset, fuse_file_info* file) {
    // Only a read that bypasses the pages has an owner.
    const bool is_direct = file->lock_owner != 0;
    const auto read = [=](Tree& tree, Request& request, const InodeRef& inode) -> Result<void> {
      if (is_direct) WICK_TRY(collect_stores(tree, *inode, offset, size));
      const auto in_hand = tree.connection.reads().add(inode);
      tree.old_reads.note_read(*inode);
      if (!tree.processes.for_job()) tree.playback.note_read(*inode, offset, size);
      if (is_direct) return read_file(tree, request, inode, offset, size);
      return read_into_pages(tree, request, inode, {static_cast<uint64_t>(offset), offset + size});
    };
    start(raw, read, inode_at(raw, id));
  };
  on.write = on_write;
  on.fallocate = on_fallocate;
  on.fsync = [](fuse_req_t raw, Id id, int, fuse_file_info* file) {
    const auto sync = [handle = file->fh](Tree& tree, Request&, const InodeRef& inode) {
      return outcome_of_save(tree.drafts.sync_handle(*inode, handle));
    };
    Drafts::note_lock_held(*inode_at(raw, id));
    inode_at(raw, id)->unpublished() ? start_change(raw, sync, inode_at(raw, id))
                                     : start(raw, sync, inode_at(raw, id));
  };
  on.flush = on_flush;
  on.release = on_release;
}

}  // namespace

// What is left out gets ENOSYS, after which Linux stops asking.
const fuse_lowlevel_ops& Dispatcher::operations() {
  static const fuse_lowlevel_ops table = [] {
    fuse_lowlevel_ops on = {.init = on_init};
    add_name_operations(on);
    add_file_operations(on);
    add_lock_operations(on);
    return on;
  }();
  return table;
}

}  // namespace wick::mount
