#include "mount/freshness/kernel_cache.h"

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <ranges>

#include "mount/drafts/writing.h"
#include "mount/freshness/reply_guard.h"
#include "mount/fuse/detached.h"
#include "platform/linux/clock.h"

namespace wick::mount {
namespace {

constexpr Duration kSweepPeriod = 500ms;
constexpr size_t kMostChangingNames = 64;

// Linux's timeouts stand still while the machine is suspended, and leases do not.
Duration time_suspended() {
  const Duration boot = read_clock(CLOCK_BOOTTIME);
  return boot - read_clock(CLOCK_MONOTONIC);
}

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

// A second change would otherwise drop them again, and could not while a lookup was waiting for that very
// change.
void forget_dropped(Directory& directory, std::span<const std::string> names, uint64_t last_record) {
  for (const std::string& name : names) {
    if (const auto found = directory.cached_names.find(name);
        found != directory.cached_names.end() && found->second.number <= last_record)
      directory.cached_names.erase(found);
  }
}

}  // namespace

KernelCache::KernelCache(Leases& leases, Inodes& inodes, const Processes& processes,
                         std::shared_ptr<fuse_session> session, bool checks_search)
    : loop_(processes.loop()),
      inodes_(inodes),
      session_(std::move(session)),
      checks_search_(checks_search),
      time_suspended_(time_suspended()),
      unlocked_(loop_),
      sweeper_(loop_, [this] { sweep(); }),
      clock_jumps_(loop_, [this] { sweep(); }),
      late_replies_(leases, processes,
                    {.prolong = std::bind_front(&KernelCache::prolong, this),
                     .take_back = [this](const InodeRef& directory) { drop_from(directory, {}); }}),
      threads_(loop_) {}

void KernelCache::record(pid_t thread, const InodeRef& parent, const std::string& name, Instant fresh_until,
                         const InodeRef& inode) {
  if (!ReplyGuard::worth_caching(fresh_until, loop_.now())) return;
  late_replies_.add(thread, {parent, name}, inode, fresh_until);
  note(parent, name, {fresh_until, inode && inode->directory, !inode, inode ? inode->id : 0});
}

void KernelCache::record_attributes(pid_t thread, const InodeRef& directory, Instant fresh_until) {
  if (ReplyGuard::worth_caching(fresh_until, loop_.now()))
    late_replies_.add(thread, {directory, {}}, directory, fresh_until);
}

void KernelCache::moved(const Place& from, const Place& to) {
  CachedName held = from.parent->directory->cached_names.at(from.name);
  held.absent = false;
  note(to.parent, to.name, held);
}

void KernelCache::prolong(const Place& place, const Inode* inode, Instant until) {
  const bool is_directory = inode != nullptr && inode->directory;
  if (is_directory) drop_attributes(*inode);
  if (place.name.empty()) return;
  const auto& names = place.parent->directory->cached_names;
  const auto later = names.find(place.name);
  note(place.parent, place.name,
       {until, is_directory || (later != names.end() && later->second.directory), inode == nullptr});
}

void KernelCache::note(const InodeRef& parent, const std::string& name, CachedName given) {
  auto& names = parent->directory->cached_names;
  if (!std::exchange(parent->directory->swept, true)) recorded_.push_back(parent);
  CachedName& cached = names[name];
  const bool has_expired = cached.until <= loop_.now();
  cached = {std::max(cached.until, given.until), given.directory,
            given.absent && (cached.absent || has_expired),
            has_expired || cached.only_inode == given.only_inode ? given.only_inode : 0};
  cached.number = ++parent->directory->records;
  if (!sweeper_.running()) sweeper_.start(loop_.now() + kSweepPeriod);
}

bool KernelCache::holds(const Inode& parent, const std::string& name) const {
  const auto found = parent.directory->cached_names.find(name);
  return found != parent.directory->cached_names.end() && found->second.until > loop_.now();
}

void KernelCache::expect_change(const Inode& parent, const std::string& name) {
  auto& names = parent.directory->changing_names;
  if (names.size() >= kMostChangingNames) names.clear();
  names[name] = loop_.now() + kChangingFor;
}

bool KernelCache::expects_change(const Inode& parent, const std::string& name, bool absent) const {
  const Directory& directory = *parent.directory;
  if (absent && directory.creating_until > loop_.now()) return true;
  const auto found = directory.changing_names.find(name);
  return found != directory.changing_names.end() && found->second > loop_.now();
}

void KernelCache::asked_for(const Inode& parent, const std::string& name) {
  if (!expects_change(parent, name, true)) return;
  auto& names = parent.directory->cached_names;
  if (const auto found = names.find(name); found != names.end() && found->second.absent) {
    names.erase(found);
    unlocked_.notify_all();
  }
}

Instant KernelCache::holds_any_until(const Inode& parent) {
  Instant until = {};
  for (const auto& [name, cached] : parent.directory->cached_names) until = std::max(until, cached.until);
  return until;
}

void KernelCache::drop(const Port& port, uint64_t object, std::string_view name) {
  const std::vector<InodeRef> parents = inodes_.directories(port, object);
  for (const InodeRef& parent : parents) {
    if (!name.empty()) expect_change(*parent, std::string(name));
  }
  drop_from_all(parents, name);
}

void KernelCache::drop_from_all(const std::vector<InodeRef>& parents, std::string_view name) {
  late_replies_.catch_up();
  // Subdirectories are included, because Linux may cache names in one only while its entry shows that it can
  // be searched.
  std::vector<InodeRef> subdirectories;
  for (const InodeRef& parent : parents) {
    ++parent->directory->changes;
    const auto& children = parent->directory->children;
    const auto [first, last] =
        name.empty() ? std::pair(children.begin(), children.end()) : children.equal_range(name);
    for (const auto& [unused, child] : std::ranges::subrange(first, last)) {
      if (!child->directory) continue;
      child->directory->mode_fresh_until = {};
      drop_attributes(*child);
      subdirectories.push_back(child->shared_from_this());
    }
  }
  for (const InodeRef& parent : parents) drop_from(parent, name);
  for (const InodeRef& subdirectory : subdirectories) {
    if (checks_search_ && holds_any_until(*subdirectory) > loop_.now()) drop_from(subdirectory, {});
  }
}

void KernelCache::drop(const Inode& parent, std::string_view name) {
  late_replies_.changed(parent, name);
  drop_from_all(inodes_.directories(parent.entry.capability.port, parent.entry.capability.object), name);
}

void KernelCache::changed_through(const Inode& file) {
  const Place place = {file.parent, file.entry.name};
  if (!place.parent) return;
  late_replies_.catch_up();
  const bool may_be_outdated = holds(*place.parent, place.name) &&
                               (file.superseded || file.is_renumbered() ||
                                place.parent->directory->cached_names.at(place.name).only_inode != file.id);
  const bool is_released = file.writing && file.writing->closing;
  if (may_be_outdated && !is_released) return drop(*place.parent, place.name);
  if (may_be_outdated) threads_.spawn([this, place] { drop(*place.parent, place.name); });
  drop_attributes(*place.parent);
  if (holds(*place.parent, place.name)) drop_attributes(file);
  changed(place.parent, place.name);
}

void KernelCache::changed(const InodeRef& parent, const std::string& name) {
  ++parent->directory->changes;
  late_replies_.changed(*parent, name);
  auto aliases = inodes_.directories(parent->entry.capability.port, parent->entry.capability.object);
  std::erase(aliases, parent);
  drop_from_all(aliases, name);
}

void KernelCache::clear(const InodeRef& directory) {
  ++directory->directory->changes;
  const uint64_t records = directory->directory->records;
  drop_from(directory, {});
  if (directory->directory->records == records) directory->directory->cached_names.clear();
}

void KernelCache::drop_from(const InodeRef& parent, std::string_view name) {
  // Without a range of pages, this takes no lock.
  fuse_lowlevel_notify_inval_inode(session_.get(), parent->id, -1, 0);

  // Invalidating a name detaches it, which breaks `getcwd` and /proc/self/exe for processes that are using
  // it. So such names are only expired, which is slower.
  Batch to_invalidate;
  Batch to_expire = {.expire_only = true};
  const uint64_t replies = late_replies_.catch_up();
  const Instant now = loop_.now();
  const auto sort = [&](const std::string& each, const CachedName& cached) {
    if (cached.until <= now) return;
    Batch& batch = cached.directory || (name.empty() && in_use(*parent, each)) ? to_expire : to_invalidate;
    batch.names.push_back(each);
    batch.until = std::max(batch.until, cached.until);
  };
  const uint64_t records = parent->directory->records;
  const auto& cached_names = parent->directory->cached_names;
  if (name.empty()) {
    for (const auto& [each, cached] : cached_names) sort(each, cached);
  } else if (const auto found = cached_names.find(std::string(name)); found != cached_names.end()) {
    sort(found->first, found->second);
    to_invalidate.of_absence = found->second.absent;
  }
  for (const Batch* batch : {&to_invalidate, &to_expire}) {
    if (batch->names.empty()) continue;
    const auto in_batch = std::bind_front(&Batch::has, batch);
    // Linux renews a name holding no lock, which would undo its expiry. It cannot undo an invalidation.
    const bool may_send =
        !batch->expire_only ||
        (can_expire_ && late_replies_.wait_until_applied(replies, *parent, in_batch, batch->until));
    if (may_send && send(parent, *batch)) {
      forget_dropped(*parent->directory, batch->names, records);
      continue;
    }
    ++loop_.counter("mount_timeouts_waited_out_total");
    loop_.sleep_until(batch->until);
    late_replies_.outwait(replies, *parent, in_batch);
  }
  late_replies_.forget(replies, *parent,
                       [name](const std::string& each) { return name.empty() || each == name; });
}

// A thread that waits for the directory's lock cannot be killed, and keeps the connection open. If a request
// in progress held that lock and the node were killed, neither side could ever end. So this waits for those
// requests before it notifies Linux.
bool KernelCache::send(const InodeRef& parent, const Batch& batch) {
  const auto given_up = [&] {
    return batch.of_absence && !parent->directory->cached_names.contains(batch.names.front());
  };
  if (!unlocked_.wait_for([&] { return parent->directory->requests == 0 || given_up(); }, batch.until))
    return false;
  if (given_up()) return true;
  loop_.counter("mount_invalidations_total") += static_cast<int64_t>(batch.names.size());
  // The next request may get the lock first, and be the one with which Linux gives the name up.
  std::optional<bool> sent;
  Threads sending(loop_);
  sending.spawn([&] {
    sent = run_detached(loop_, batch.until, [session = session_, id = parent->id, batch] {
      const auto flags = batch.expire_only ? FUSE_LL_EXPIRE_ONLY : fuse_expire_flags();
      for (const std::string& name : batch.names) {
        fuse_lowlevel_notify_expire_entry(session.get(), id, name.c_str(), name.size(), flags);
      }
    });
    unlocked_.notify_all();
  });
  unlocked_.wait_for([&] { return sent || given_up(); });
  return sent.value_or(true);
}

bool KernelCache::in_use(const Inode& parent, const std::string& name) const {
  return std::ranges::any_of(inodes_.at_name(parent, name),
                             [](const auto& each) { return each->handles > 0; });
}

void KernelCache::limit_inodes(size_t limit) {
  if (inodes_.size() <= limit || loop_.now() < next_eviction_) return;
  next_eviction_ = kNever;
  threads_.spawn([this, excess = inodes_.size() - limit * 3 / 4] {
    std::map<InodeRef, Batch> batches;
    for (const InodeRef& inode : inodes_.idle(excess))
      batches[inode->parent].names.push_back(inode->entry.name);
    for (auto& [parent, batch] : batches) {
      batch.until = loop_.now() + kSweepPeriod;
      send(parent, batch);
    }
    run_detached(loop_, loop_.now() + kSweepPeriod,
                 [session = session_, ids = inodes_.childless()]() mutable { prune(session.get(), ids); });
    next_eviction_ = loop_.now() + kSweepPeriod / 5;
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

void KernelCache::sweep(bool clock_stopped) {
  const Duration suspended = time_suspended();
  const bool resumed = suspended > std::exchange(time_suspended_, suspended) + 10ms || clock_stopped;
  const Instant now = loop_.now();
  std::erase_if(recorded_, [&](const std::weak_ptr<Inode>& recorded) {
    const InodeRef parent = recorded.lock();
    if (!parent) return true;
    auto& names = parent->directory->cached_names;
    if (resumed) {
      for (auto& [name, cached] : names) cached.until = now + kSweepPeriod;
      threads_.spawn([this, parent] { drop_from(parent, {}); });
    }
    std::erase_if(names, [&](const auto& item) { return item.second.until <= now; });
    parent->directory->swept = !names.empty();
    return names.empty();
  });
  if (!recorded_.empty()) sweeper_.start(now + kSweepPeriod);
}

}  // namespace wick::mount
