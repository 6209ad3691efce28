#include "mount/sealed/sealed_trees.h"

#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "client/files/reading.h"
#include "client/leases/permits.h"
#include "client/names/name_cache.h"
#include "mount/prefetch/scattered_reads.h"

namespace wick::mount {
namespace {

constexpr uint64_t kForEver = INT32_MAX;  // In seconds.
constexpr size_t kMostTrees = 256;
constexpr size_t kCacheBytesForEachInode = 4096;
constexpr size_t kFewestInodes = 1024;
constexpr size_t kMostInodes = 1 << 17;
constexpr Duration kSheddingGap = 250ms;
constexpr Duration kOwnIdsKeptFor = 100ms;
constexpr unsigned kMostReadsAhead = 1024;
constexpr uint64_t kDots = 2;
// Linux keeps the pages for later jobs, so its guesses in a smaller file soon pay.
constexpr uint64_t kLeastSizeToDecline = 12 << 20;

SealedTrees& owner_of(fuse_req_t raw) { return *static_cast<SealedTrees*>(fuse_req_userdata(raw)); }

InodeRef child_of(const Inode& parent, std::string_view name) {
  const auto found = parent.directory->children.find(name);
  return found == parent.directory->children.end() ? nullptr : found->second->shared_from_this();
}

// The part of a listing that follows an offset, and fits in a size.
struct ListingPart {
  // False if there is no room.
  bool add(std::string_view name, EntryKind kind, uint64_t number, uint64_t next) {
    if (next <= offset) return true;
    const size_t end = bytes.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
    if (end > size) return false;
    const fuse_dirent record = {number, next, static_cast<uint32_t>(name.size()),
                                IFTODT(Inodes::type_of(kind))};
    bytes.append(reinterpret_cast<const char*>(&record), FUSE_NAME_OFFSET).append(name).resize(end);
    return true;
  }

  uint64_t offset;
  size_t size;
  std::string bytes = {};
};

}  // namespace

SealedTrees::SealedTrees(LinuxLoop& loop, Session& session, int proc, uint32_t uid, uint32_t gid)
    : client_{session, {}},
      processes_(loop, proc, true),
      guesses_(getpagesize()),
      inodes_({}, uid, gid),
      threads_(loop) {}

Result<void> SealedTrees::serve(int fuse) {
  LinuxLoop& loop = processes_.loop();
  connection_ = WICK_TRY(Connection::take_over(loop, fuse, operations(), this));
  fills_.emplace(loop, fuse);
  connection_->listen([&count = loop.counter("sealed_requests_total")](const fuse_in_header&) { ++count; },
                      [this] { fills_->stop(); });
  return {};
}

std::shared_ptr<SealedTree> SealedTrees::tree_for(const Entry& top) {
  std::erase_if(trees_, [](const auto& each) { return each.second.expired(); });
  for (const auto& each : trees_ | std::views::values) {
    const Entry& known = each.lock()->top()->entry;
    if (known.capability == top.capability && known.mode == top.mode) return each.lock();
  }
  if (trees_.size() >= kMostTrees) return nullptr;
  auto tree = std::make_shared<SealedTree>(client_.session, connection_->session(),
                                           inodes_.add(inodes_.at(FUSE_ROOT_ID), top));
  trees_.emplace(tree->top()->id, tree);
  return tree;
}

bool SealedTrees::is_due_for_shedding() {
  const size_t most = std::clamp(client_.session.options().file_cache_bytes / kCacheBytesForEachInode,
                                 kFewestInodes, kMostInodes);
  const Instant now = processes_.loop().now();
  if ((known_.size() <= most && trees_.size() < kMostTrees) || now < next_shedding_) return false;
  std::erase_if(trees_, [](const auto& each) { return each.second.expired(); });
  next_shedding_ = now + kSheddingGap;
  return true;
}

bool SealedTrees::is_in_linux(const Entry& entry) const {
  return entry.sealed && objects_read_.contains(entry.capability.object);
}

// Reading /proc costs as much as a request does. An id that has been reused meanwhile can mislead only a
// profile.
TreeUser* SealedTrees::user_of(const Call& call) {
  if (!call.tree) return nullptr;
  return call.tree->user_of([&] {
    if (const Instant now = processes_.loop().now(); now >= own_ids_until_) {
      own_ids_.clear();
      own_ids_until_ = now + kOwnIdsKeptFor;
    }
    const auto [known, is_new] = own_ids_.try_emplace(call.request.thread());
    if (is_new) known->second = own_id_of(*processes_.folder(), known->first);
    return known->second;
  });
}

Result<void> SealedTrees::check(const Inode& inode) {
  const ObjectKind kind = inode.directory ? ObjectKind::directory : ObjectKind::file;
  return read_names_([&](const Client& client) {
    return client.session.permits().check(inode.entry.capability, kind, kRead, client.deadline());
  });
}

void SealedTrees::give(Request& request, const InodeRef& inode, const std::shared_ptr<SealedTree>& tree,
                       bool is_permitted) {
  fuse_entry_out out = {.nodeid = inode->id,
                        .entry_valid = kForEver,
                        .attr_valid = kForEver,
                        .attr = inodes_.attributes(*inode)};
  if (tree->is_doubted(*inode) || !is_permitted) out.attr_valid = 0;
  if (!is_permitted) out.attr.mode &= ~ALLPERMS;
  inodes_.remember(inode);
  if (inode->lookups == 1) tree->add(*inode);
  known_.try_emplace(inode->id, tree);
  if (!request.answer_with(out)) forget(inode->id, 1);
}

// Another thread's open may use the mode in this reply instead of the one that it has asked for.
Result<void> SealedTrees::give_again(const Call& call, const InodeRef& inode) {
  const bool is_permitted = !call.tree->is_doubted(*inode) || check(*inode);
  if (!call.request.is_answered()) give(call.request, inode, call.tree, is_permitted);
  return {};
}

void SealedTrees::forget(uint64_t id, uint64_t lookups) {
  const auto found = known_.find(id);
  if (found == known_.end()) return;
  if (const Inode& inode = *inodes_.at(id); lookups >= inode.lookups) {
    found->second.tree->remove(inode);
    if (found->second.was_read) objects_read_.erase(objects_read_.find(inode.entry.capability.object));
    known_.erase(found);
  }
  inodes_.forget(id, lookups);
}

Result<void> SealedTrees::look_up_tree(Request& request, const std::string& name) {
  const auto found = trees_.find(std::strtoull(name.c_str(), nullptr, 10));
  const std::shared_ptr<SealedTree> tree = found == trees_.end() ? nullptr : found->second.lock();
  if (!tree) return request.refuse(ENOENT);
  give(request, tree->top(), tree);
  return {};
}

Result<void> SealedTrees::look_up(const Call& call, const std::string& name) {
  if (!call.tree) return look_up_tree(call.request, name);
  if (name.size() > kMaxNameSize) return call.request.refuse(ENAMETOOLONG);
  // Linux sometimes asks again. An error would make it take the name from every job that is using it.
  if (const InodeRef known = child_of(*call.inode, name); known && known->lookups > 0)
    return give_again(call, known);
  NameCache& names = client_.session.name_cache();
  auto found = WICK_TRY(read_names_(
      [&](const Client& client) { return names.lookup(client, call.inode->entry.capability, name); }));
  std::optional<Entry>& entry = found.value;
  if (entry && entry->kind == EntryKind::directory) {
    const auto time = read_names_([&, capability = entry->capability](const Client& client) {
      return names.directory_time(client, capability);
    });
    if (!time && is_outage(time.error())) return fail(time.error());
    if (time) entry->modified = time->value;
  }
  if (TreeUser* user = user_of(call)) user->looked_up(*call.inode, name, entry.has_value());
  if (call.request.is_answered()) return {};
  call.tree->trust(*call.inode);
  if (!entry) {
    // With no lease, the absence may be that of the whole tree, which can be restored.
    call.request.answer_with(fuse_entry_out{.entry_valid = found.fresh_until == Instant() ? 0 : kForEver});
    return {};
  }
  entry->name = name;
  if (const InodeRef known = child_of(*call.inode, name)) return give_again(call, known);
  give(call.request, inodes_.add(call.inode, *entry), call.tree);
  return {};
}

Result<void> SealedTrees::describe(const Call& call) {
  fuse_attr_out out = {.attr = inodes_.attributes(*call.inode)};
  const auto is_doubted = [&] { return call.tree && call.tree->is_doubted(*call.inode); };
  if (is_doubted()) {
    const Result<void> valid = check(*call.inode);
    if ((!valid && is_outage(valid.error())) || call.request.is_answered()) return valid;
    if (valid) call.tree->trust(*call.inode);
    if (!valid) out.attr.mode &= ~ALLPERMS;
  }
  if (!is_doubted()) out.attr_valid = kForEver;
  call.request.answer_with(out);
  return {};
}

void SealedTrees::note_read(const Inode& inode) {
  if (!std::exchange(known_.at(inode.id).was_read, true)) objects_read_.insert(inode.entry.capability.object);
}

// An entry's offset is its place in the directory, which never changes.
Result<void> SealedTrees::list(const Call& call, uint64_t offset, size_t size) {
  if (!call.tree) return {};
  const Inode& directory = *call.inode;
  ListingPart part = {offset, size};
  bool has_room = part.add(".", EntryKind::directory, directory.number, 1) &&
                  part.add("..", EntryKind::directory, directory.parent->number, kDots);
  Place at = {kDots, ""};
  for (const Place& each : known_.at(directory.id).pages) {
    if (each.first <= offset) at = each;
  }
  while (has_room) {
    const std::vector<Entry> page =
        WICK_TRY(read_names_([&](const Client& client) {
          return client.session.name_cache().list_page(client, directory.entry.capability, at.second);
        })).value;
    if (call.request.is_answered()) return {};
    if (page.empty()) break;
    for (const Entry& entry : page)
      has_room = has_room && part.add(entry.name, entry.kind, inodes_.number_of(directory, entry),
                                      at.first + 1 + (&entry - page.data()));
    at = {at.first + page.size(), page.back().name};
    const bool is_new = known_.at(directory.id).pages.insert(at).second;
    if (TreeUser* user = is_new ? user_of(call) : nullptr) user->listed(directory, page);
  }
  call.tree->trust(*call.inode);
  note_read(directory);
  call.request.answer(part.bytes);
  return {};
}

// Nothing if it is to be declined.
std::optional<LinuxGuesses::Wider> SealedTrees::judge_read(const Call& call, files::Extent read) {
  const Entry& entry = call.inode->entry;
  const LinuxGuesses::Wider as_asked{read, read};
  if (entry.size < kLeastSizeToDecline) return as_asked;
  const auto file = files::OpenFile::from(entry.file());
  if (!file) return as_asked;
  const FileCache& cache = client_.session.file_cache();
  const pid_t thread = call.request.thread();
  if (guesses_.declines(thread, call.inode->id, read, is_fetched_alone(cache, *file, read)))
    return std::nullopt;
  if (!fills_->possible()) return as_asked;
  return guesses_.widen(thread, call.inode->id, read, limit_for_widening(cache, *file, read));
}

Result<void> SealedTrees::read(const Call& call, files::Extent read, bool is_direct) {
  Inode& inode = *call.inode;
  const File file = inode.entry.file();
  const auto wider = is_direct ? LinuxGuesses::Wider{read, read} : judge_read(call, read);
  if (!wider) return call.request.refuse(EAGAIN);
  if (TreeUser* user = user_of(call)) user->reads(inode, read.begin, wider->pages.size());
  // A holder's check gives no lease, so the verdict travels beside the bytes.
  const bool is_trusted = call.tree->revocations().trusts(inode.id, file.capability);
  if (!is_trusted) client_.session.permits().prefetch({&file.capability, 1});
  const auto parts = read_bytes_([&](const Client& client) {
    return files::read_parts(client, file, read.begin, wider->fetched.size());
  });
  const Result<void> valid = !parts ? fail(parts.error()) : is_trusted ? Result<void>() : check(inode);
  if (call.request.is_answered()) return {};
  if (!valid) {
    if (!is_outage(valid.error())) call.tree->doubt(inode.id);
    return valid.error().code == Code::not_found ? call.request.refuse(ESTALE) : valid;
  }
  call.tree->trust(inode);
  note_read(inode);
  if (wider->pages.end > read.end) {
    fills_->answer(call.request, inode.id, wider->pages, *parts);
  } else {
    call.request.answer_in_parts(*parts);
  }
  return {};
}

void SealedTrees::lock(fuse_req_t raw, uint64_t id, uint64_t owner, int how) {
  const pid_t own_id = own_id_of(*processes_.folder(), fuse_req_ctx(raw)->pid);
  TreeUser* user = known_.at(id).tree->user_of([=] { return own_id; });
  if (user == nullptr || !user->takes_lock(raw, own_id, *inodes_.at(id), owner, how))
    fuse_reply_err(raw, ENOLCK);
}

template <typename... Arguments>
void SealedTrees::start(fuse_req_t raw, fuse_ino_t id,
                        Result<void> (SealedTrees::*operation)(const Call&, Arguments...),
                        std::decay_t<Arguments>... arguments) {
  SealedTrees& owner = owner_of(raw);
  Loop& loop = owner.processes_.loop();
  const auto known = owner.known_.find(id);
  auto request = std::make_unique<Request>(loop, owner.processes_, raw);
  Call call = {*request, owner.inodes_.at(id), known == owner.known_.end() ? nullptr : known->second.tree};
  owner.threads_.spawn([&owner, &loop, operation, request = std::move(request), call = std::move(call),
                        ... arguments = std::move(arguments)] {
    const Instant began = loop.now();
    if (const Result<void> outcome = (owner.*operation)(call, arguments...); !outcome)
      request->refuse(outcome.error());
    request->answer();
    if (TreeUser* user = loop.now() >= began + Waits::kLeast ? owner.user_of(call) : nullptr)
      user->waited(call.inode->directory ? proto::Waits::NAMES : proto::Waits::BYTES, *call.inode, began);
  });
}

// After ENOSYS, Linux opens and closes files by itself, and keeps their pages and listings.
const fuse_lowlevel_ops& SealedTrees::operations() {
  static const fuse_lowlevel_ops table = [] {
    using Id = fuse_ino_t;
    fuse_lowlevel_ops on = {};
    on.init = [](void*, fuse_conn_info* connection) {
      connection->want =
          connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_FLOCK_LOCKS |
                                 FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_EXPLICIT_INVAL_DATA);
      connection->max_write = kMaxWrite;
      connection->max_background = connection->congestion_threshold = kMostReadsAhead;
    };
    on.lookup = [](fuse_req_t raw, Id parent, const char* name) {
      start(raw, parent, &SealedTrees::look_up, name);
    };
    on.forget = [](fuse_req_t raw, Id id, uint64_t lookups) {
      owner_of(raw).forget(id, lookups);
      fuse_reply_none(raw);
    };
    on.getattr = [](fuse_req_t raw, Id id, fuse_file_info*) { start(raw, id, &SealedTrees::describe); };
    on.readlink = [](fuse_req_t raw, Id id) {
      fuse_reply_readlink(raw, owner_of(raw).inodes_.at(id)->entry.content.c_str());
    };
    on.open = on.opendir = [](fuse_req_t raw, Id, fuse_file_info*) { fuse_reply_err(raw, ENOSYS); };
    on.readdir = [](fuse_req_t raw, Id id, size_t size, off_t offset, fuse_file_info*) {
      start(raw, id, &SealedTrees::list, offset, size);
    };
    on.read = [](fuse_req_t raw, Id id, size_t size, off_t offset, fuse_file_info* file) {
      start(raw, id, &SealedTrees::read, {static_cast<uint64_t>(offset), offset + size},
            file->lock_owner != 0);
    };
    on.flock = [](fuse_req_t raw, Id id, fuse_file_info* file, int how) {
      owner_of(raw).lock(raw, id, file->lock_owner, how);
    };
    return on;
  }();
  return table;
}

}  // namespace wick::mount
