// What is refused once a lock has been lost.
#include <spdlog/spdlog.h>

#include <ranges>

#include "client/claims/claimant.h"
#include "mount/files/handles.h"
#include "mount/files/revoked_folders.h"
#include "mount/tree.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr Duration kCheckPeriod = 100ms;
// Somebody is waiting for the answer to a recall, which is the usual one if the servers are silent.
constexpr Duration kPatienceWithShares = 200ms;

}  // namespace

Error Locks::lock_lost(const Inode& inode) {
  return {Code::fenced, "the lock on " + quoted_name(inode.entry.name) +
                            " was lost while this machine could not reach the servers, or with its share"};
}

bool Locks::Holder::covers(const Processes& processes, pid_t process) const {
  return processes.is_or_descends_from(process, [&](pid_t each) { return takers.contains(each); });
}

// A log that meets an outage is named once that ends. By then a lock that it was written under has gone.
void Locks::keep_from_late_naming(const Inode& inode) const {
  if (!inode.writing || !inode.writing->may_be_named_late || !inode.writing->is_log) return;
  const auto has_opened_it = [&](const Holder& holder) {
    return std::ranges::any_of(inode.writing->openers.with_closers(), [&](pid_t opener) {
      // The ancestors of an opener that has ended cannot be found out.
      return tree_.processes.parent_of(opener) == 0 || holder.covers(tree_.processes, opener);
    });
  };
  const auto is_held_by_opener = [&](const File& file) {
    return std::ranges::any_of(file->holders | std::views::values, has_opened_it);
  };
  inode.writing->may_be_named_late = std::ranges::none_of(lost_, has_opened_it) &&
                                     std::ranges::none_of(files_ | std::views::values, is_held_by_opener);
}

void Locks::fence_draft(const Inode& inode, pid_t thread) const {
  if (!inode.writing || !inode.writing->is(DraftState::changed)) return;
  if (const LostHolder* lost = loss_of(thread)) inode.writing->lost_lock = lock_lost(*lost->inode);
}

// A job needs none, since a loss fails all of it.
void Locks::leave_notes(const LockedFile& file, FileLock::Owner owner, Holder& holder) {
  if (tree_.processes.for_job()) return;
  for (const pid_t taker : holder.takers) {
    std::shared_ptr<LockNote>& note = holder.notes[taker];
    if (note) continue;
    note = std::make_shared<LockNote>(HeldLock{tree_.client.login.file_pass.port.text(), tree_.device,
                                               holder.inode->number, taker, file.lock.claim(), owner});
    if (!note->was_made() && !std::exchange(has_warned_, true))
      spdlog::warn("cannot write in /dev/shm, so commands and jobs will not know of their callers' locks");
  }
}

bool Locks::admits_stores(const Inode& inode) const {
  std::optional<Error> cause = tree_.client.claimant->refusal();
  for (const LostHolder& lost : lost_) {
    if (lost.mappable.contains(inode.writing)) cause = lock_lost(*lost.inode);
  }
  if (cause && inode.writing) inode.writing->lost_lock = cause;
  return !cause;
}

std::vector<FileLock::Owner> Locks::owners_cut_off(const LockedFile& file) {
  std::map<InodeRef, std::vector<FileLock::Owner>> by_inode;
  for (const auto& [owner, holder] : file.holders) by_inode[holder.inode].push_back(owner);
  Client hurried = tree_.client;
  hurried.finish_by = tree_.loop.now() + kPatienceWithShares;
  std::vector<FileLock::Owner> cut_off;
  for (const auto& [inode, owners] : by_inode) {
    if (has_no_path(hurried, tree_.inodes, inode)) std::ranges::copy(owners, std::back_inserter(cut_off));
  }
  return cut_off;
}

void Locks::fence(LockedFile& file, const std::vector<FileLock::Owner>& owners) {
  for (const FileLock::Owner owner : owners) {
    const auto holder = file.holders.extract(owner);
    if (!holder) continue;
    LostHolder& lost = lost_.emplace_back(holder.mapped());
    // The fence stops handlers that begin from now on, and the file may stay open for good.
    lost.reported.clear();
    const Error cause = lock_lost(*lost.inode);
    if (tree_.processes.for_job()) tree_.client.claimant->refuse_changes(cause);
    // Later an heir may be exiting, which hides its descriptors.
    if (const auto sound = sound_opens(*lost.inode)) lost.heirs.look_at_all(tree_, *lost.inode, *sound);
    OpenDrafts drafts;
    for (const InodeRef& each : tree_.drafts.open_files()) {
      keep_from_late_naming(*each);
      // A release may outlast its opener, whose ancestors cannot be found out then.
      const auto is_covered = [&](pid_t opener) {
        return is_fenced_by(lost, opener) ||
               (each->writing->closing && tree_.processes.parent_of(opener) == 0);
      };
      if (!tree_.processes.for_job() && each->serial != lost.inode->serial &&
          std::ranges::none_of(each->writing->openers.with_closers(), is_covered))
        continue;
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

// Nobody counts a folder's handles, and a job is fenced as a whole.
std::optional<SoundOpens> Locks::sound_opens(const Inode& inode) const {
  if (tree_.processes.for_job() || inode.directory) return std::nullopt;
  SoundOpens sound;
  for (const std::set<uint64_t>* handles : {&inode.readers, &inode.write_handles}) {
    for (const uint64_t handle : *handles) {
      if (std::ranges::none_of(lost_, [&](const Holder& lost) { return lost.handles.contains(handle); }))
        ++sound[tree_.processes.process_of(opener_in(handle))];
    }
  }
  return sound;
}

bool Locks::is_fenced_by(const LostHolder& lost, pid_t process) const {
  const std::optional<SoundOpens> sound = sound_opens(*lost.inode);
  return tree_.processes.is_or_descends_from(process, [&](pid_t each) {
    if (lost.takers.contains(each)) return true;
    if (sound) lost.heirs.look_at(tree_, *lost.inode, *sound, each);
    return lost.heirs.includes(each);
  });
}

const Locks::LostHolder* Locks::loss_of(pid_t thread) const {
  const auto found = std::ranges::find_if(lost_, [&](const LostHolder& lost) {
    return !lost.handles.empty() && is_fenced_by(lost, tree_.processes.process_of(thread));
  });
  return found == lost_.end() ? nullptr : &*found;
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

Result<void> Locks::confirm(Request& request, const Inode& inode) {
  const Instant deadline = tree_.loop.now() + kClaimSilence;
  for (const FileLock::Kind kind : {proto::LockRequest::FCNTL, proto::LockRequest::FLOCK}) {
    if (const auto found = files_.find({inode.serial, kind}); found != files_.end())
      File(found->second)->lock.check_by(deadline);
  }
  if (is_fenced_thread(request.thread())) return request.refuse(ENOLCK);
  request.answer_with(fuse_ioctl_out{});
  return {};
}

Result<void> Locks::add_listener(Request& request, int descriptor) {
  const std::shared_ptr<LockListener> listener = WICK_TRY(listeners_.add(request.thread(), descriptor));
  for (const File& file : files_ | std::views::values) {
    for (Holder& holder : file->holders | std::views::values) {
      // It may have inherited an ancestor's lock.
      if (holder.covers(tree_.processes, listener->process()))
        holder.reported[listener.get()] = std::make_shared<LockListener::Use>(listener, file->lock.claim());
      listeners_.report(holder.process, file->lock.claim(), holder.reported);
    }
  }
  request.answer_with(fuse_ioctl_out{});
  return {};
}

}  // namespace wick::mount
