// Who shares a lock, and what is refused to them once it has been lost.
#include <ranges>

#include "client/claims/claimant.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr Duration kCheckPeriod = 100ms;
// Linux does not use all its process ids in this time.
constexpr Duration kAnswersKept = 1s;

}  // namespace

Error Locks::lock_lost(const Inode& inode) {
  return {Code::fenced, "the lock on " + quoted_name(inode.entry.name) +
                            " was lost while this machine could not reach the servers"};
}

// The parties that the process may be a sharer of. Only an open file's lock is inherited. Linux does not say
// which `fcntl` locks are of that kind, but no other outlives its taker, and until then descent tells.
std::vector<Party*> Locks::parties_open_to(pid_t process) {
  std::vector<Party*> parties;
  for (const File& file : files_ | std::views::values) {
    for (Holder& holder : file->holders | std::views::values) {
      if (!holder.takers.contains(process) &&
          (file->kind == proto::LockRequest::FLOCK || tree_.processes.has_ended(holder.process)))
        parties.push_back(&holder);
    }
  }
  for (Party& lost : lost_) parties.push_back(&lost);
  return parties;
}

bool Locks::admits_change(pid_t thread, const InodeRef& written) {
  if (thread == 0 || (files_.empty() && lost_.empty())) return true;
  if (tree_.loop.now() >= asked_until_) {
    asked_.clear();
    asked_until_ = tree_.loop.now() + kAnswersKept;
  }
  const std::pair question(thread, written ? written->id : 0);
  if (asked_.contains(question)) return !is_fenced_thread(thread);
  const pid_t changer = tree_.processes.process_of(thread);
  // A sharer may leave all the changes to its children, and not hand the file on to them.
  tree_.processes.is_or_descends_from(changer, [&](pid_t process) {
    const bool is_changer = process == changer;
    if (!is_changer && (written || process == 1 || asked_.contains({process, 0}))) return true;
    if (parties_open_to(process).empty()) return true;
    Possessions has = possessions_of(tree_, {process});
    // Everybody descends from processes that cannot be looked at.
    has.unsure = has.unsure && is_changer;
    for (Party* party : parties_open_to(process))
      party->consider(tree_, process, has, is_changer ? written : nullptr);
    asked_.emplace(process, 0);
    return false;
  });
  asked_.insert(question);
  return !is_fenced_thread(thread);
}

bool Locks::admits_stores(const Inode& inode) const {
  std::optional<Error> cause = tree_.client.claimant->refusal();
  for (const LostHolder& lost : lost_) {
    if (lost.mappable.contains(inode.writing)) cause = lock_lost(*lost.inode);
  }
  if (cause && inode.writing) inode.writing->lost_lock = cause;
  return !cause;
}

void Locks::fence(LockedFile& file, const std::vector<FileLock::Owner>& owners) {
  for (const FileLock::Owner owner : owners) {
    const auto holder = file.holders.extract(owner);
    if (!holder) continue;
    LostHolder& lost = lost_.emplace_back(holder.mapped());
    const Error cause = lock_lost(*lost.inode);
    if (tree_.processes.for_job()) tree_.client.claimant->refuse_changes(cause);
    OpenDrafts drafts;
    for (const InodeRef& each : tree_.drafts.open_files()) {
      keep_from_late_naming(*each);
      if (!tree_.processes.for_job() && !lost.may_change(tree_.processes, each)) continue;
      drafts.insert(each->writing);
      if (each->writing->is_mappable) lost.mappable.insert(each->writing);
    }
    tree_.drafts.fail_all(cause, [&](const Inode& each) { return drafts.contains(each.writing); });
    tree_.client.claimant->fence_operations(cause);
  }
}

// The processes go free at once, since `close` does not wait. Their files do once Linux has sent what was
// stored.
void Locks::lift_fences(uint64_t handle) {
  std::vector<std::list<LostHolder>::iterator> over;
  for (auto lost = lost_.begin(); lost != lost_.end(); ++lost) {
    if (lost->handles.erase(handle) > 0 && lost->handles.empty()) over.push_back(lost);
  }
  for (const auto lost : over) {
    for (const InodeRef& each : tree_.drafts.open_files()) {
      const std::shared_ptr<Writing> writing = each->writing;
      if (lost->mappable.contains(writing) &&
          !tree_.kernel_cache.drop_pages(*each, 0, 0, tree_.client.deadline()))
        writing->lost_lock = lock_lost(*lost->inode);
    }
    lost_.erase(lost);
  }
}

bool Locks::is_fenced(pid_t process) const {
  return std::ranges::any_of(lost_, [&](const Party& lost) {
    return !lost.handles.empty() && lost.covers(tree_.processes, process);
  });
}

void Locks::check_all() {
  for (const File& file : files_ | std::views::values) file->lock.check();
}

bool Locks::refuses(pid_t thread) {
  if (!files_.empty() && tree_.loop.now() >= next_check_) {
    next_check_ = tree_.loop.now() + kCheckPeriod;
    check_all();
  }
  return tree_.client.claimant->refusal() || is_fenced_thread(thread);
}

bool Locks::is_fenced_thread(pid_t thread) const {
  return !lost_.empty() && is_fenced(tree_.processes.process_of(thread));
}

}  // namespace wick::mount
