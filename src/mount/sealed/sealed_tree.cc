#include "mount/sealed/sealed_tree.h"

#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

// A lease is then renewed every other time, with time left for a few lost packets.
constexpr Duration kKeepingPeriod = 100ms;
static_assert(kKeepingPeriod < kRenewWhenLeft && 2 * kKeepingPeriod + kHeartbeat < kShortestUsualCacheLease);

}  // namespace

pid_t own_id_of(const ProcFolder& proc, pid_t thread) {
  const std::string text = proc.read(thread, "status");
  std::string_view status = text;
  const size_t line = status.find("\nNSpid:");
  if (line == std::string_view::npos) return 0;
  status = status.substr(0, status.find('\n', line + 1));
  pid_t id = 0;
  std::from_chars(status.begin() + status.rfind('\t') + 1, status.end(), id);
  return id;
}

SealedTree::SealedTree(Session& session, std::shared_ptr<fuse_session> fuse, InodeRef top)
    : client_{session, {}},
      fuse_(std::move(fuse)),
      top_(std::move(top)),
      revocations_(session, [this](uint64_t inode) { doubt(inode); }),
      keeper_(session.loop()) {}

void SealedTree::add_user(TreeUser& user) {
  users_.push_back(&user);
  if (users_.size() > 1) return;
  keeper_.spawn([this] {
    for (;; client_.session.loop().sleep_for(kKeepingPeriod)) revocations_.keep_leases();
  });
  // A new leader sends no notices until it has been asked about the capabilities.
  keeper_.spawn([this] {
    for (;; client_.session.loop().sleep_for(kKeepingPeriod)) {
      std::ignore = revocations_.confirm(kNever, client_.deadline());
      if (is_doubted(*top_) && !holds_) hold_files();
    }
  });
}

void SealedTree::remove_user(TreeUser& user) {
  users_.remove(&user);
  if (!users_.empty()) return;
  keeper_.cancel();
  holds_.reset();
}

TreeUser* SealedTree::user_of(const std::function<pid_t()>& own_id) {
  if (users_.size() <= 1) return users_.empty() ? nullptr : users_.front();
  const auto has_it = [id = own_id()](const TreeUser* user) { return user->has_thread(id); };
  const auto found = std::ranges::find_if(users_, has_it);
  return found != users_.end() && std::none_of(std::next(found), users_.end(), has_it) ? *found : nullptr;
}

void SealedTree::trust(Inode& inode) {
  const Capability& capability = inode.entry.capability;
  if (revocations_.trusts(inode.id, capability) || revocations_.trust(inode.id, capability)) {
    doubted_.erase(inode.id);
  } else {
    doubt(inode.id);
  }
}

// Linux discards the attributes in any reply that this overtakes.
void SealedTree::doubt(uint64_t inode) {
  if (doubted_.insert(inode).second) fuse_lowlevel_notify_inval_inode(fuse_.get(), inode, -1, 0);
}

// The tree keeps its files until it is removed, which puts its top in doubt. Any that Linux knows may be
// open.
void SealedTree::hold_files() {
  holds_.emplace();
  for (const auto& [id, file] : files_) holds_->emplace(id, Files(client_).hold(file->entry.file()));
}

void SealedTree::add(const Inode& inode) {
  if (!inode.is(EntryKind::file)) return;
  files_.emplace(inode.id, &inode);
  if (holds_) holds_->emplace(inode.id, Files(client_).hold(inode.entry.file()));
}

void SealedTree::remove(const Inode& inode) {
  revocations_.release(inode.id, inode.entry.capability);
  doubted_.erase(inode.id);
  files_.erase(inode.id);
  if (holds_) holds_->erase(inode.id);
}

}  // namespace wick::mount
