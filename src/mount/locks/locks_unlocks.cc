// What is published before a lock is given up.
#include <ranges>

#include "client/claims/claimant.h"
#include "mount/files/handles.h"
#include "mount/files/updates.h"
#include "mount/tree.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr size_t kSavesAtOnce = 16;

bool is_opened_by(const Writing& writing, const Takers& takers) {
  return std::ranges::any_of(takers, [&](pid_t each) { return writing.openers.includes(each); });
}

// Whether the holder's unlock publishes it, and must say so if it cannot.
bool is_holders(const Inode& file, const Inode& locked, const Takers& takers) {
  return file.serial == locked.serial || is_opened_by(*file.writing, takers);
}

// Any of these may have been changed by a holder's child, or through a descriptor that it has inherited. But
// it may be a stranger's, so an outage only puts its save off, and a refusal is left to its writers.
Result<void> publish_others(Tree& tree, std::vector<InodeRef> files) {
  std::erase_if(files, [](const InodeRef& each) { return !each->unpublished(); });
  if (files.empty()) return {};
  // The holder's own thread may be fenced meanwhile, and that must not refuse these saves.
  Result<void> outcome;
  Threads saving(tree.loop);
  saving.spawn([&] {
    outcome = parallel_for(tree.loop, files.size(), kSavesAtOnce, [&](size_t index) -> Result<void> {
      Result<void> saved = tree.drafts.publish_so_far(files[index]);
      return saved || is_outage(saved.error()) ? saved : Result<void>();
    });
  });
  saving.join();
  return outcome;
}

}  // namespace

bool Locks::Holder::can_map() const {
  return std::ranges::any_of(handles | std::views::keys,
                             [](uint64_t handle) { return access_in(handle) == Access::write; });
}

// A journal must stay with the edits that it undoes, and the death's closes publish those. Linux may release
// the journal before the lock, so this cannot wait for the unlock.
Result<void> Locks::publish_journal_at_death(Inode& inode, pid_t thread) {
  const Writing* writing = inode.writing.get();
  if (files_.empty() || writing == nullptr || !writing->is_private() || !writing->is_mappable ||
      !inode.unpublished())
    return {};
  const Closer closer = tree_.processes.closer(thread);
  if (closer.signal == 0 || !writing->openers.includes(closer.process)) return {};
  for (const File& file : files_ | std::views::values) {
    for (const auto& [owner, holder] : file->holders) {
      if (holder.takers.contains(closer.process) && gives_up_exclusive(file->lock.held_by(owner), {}))
        return tree_.drafts.sync(inode);
    }
  }
  return {};
}

Result<void> Locks::publish_changes(LockedFile& file, const Holder& holder, const Unlock& unlock) {
  std::vector<InodeRef> files = tree_.drafts.open_files();
  std::erase_if(files, [&](const InodeRef& each) {
    const Writing& writing = *each->writing;
    if (!unlock.open.contains(each->writing)) return true;
    keep_from_late_naming(*each);
    if (!writing.is_private()) return false;
    return !is_opened_by(writing, holder.takers) || writing.fate == Fate::dropped ||
           (unlock.is_death && !writing.is_mappable);
  });
  // Nothing tells which files are mapped, and Linux sends their stores only when it drops their pages.
  for (const InodeRef& each : files) {
    const bool is_sent = each == holder.inode && unlock.pages == Pages::sent;
    if (each->writing && each->writing->is_mappable && each->entry.size > 0 && !is_sent)
      WICK_TRY(tree_.kernel_cache.drop_pages(*each, 0, 0, tree_.client.deadline()));
  }
  if (holder.inode->writing && holder.inode->writing->mapped) file.lock.keep_whole();
  WICK_TRY(tree_.drafts.publish_all([&](const Inode& each) {
    return std::ranges::count(files, &each, &InodeRef::get) > 0 &&
           is_holders(each, *holder.inode, holder.takers);
  }));
  WICK_TRY(publish_others(tree_, std::move(files)));
  // An unlock promises that what its holder has written is saved.
  if (holder.dropped) return fail(*holder.dropped);
  for (const std::shared_ptr<Writing>& writing : unlock.open) {
    const bool is_locked = writing == holder.inode->writing;
    if (!is_locked && !is_opened_by(*writing, holder.takers)) continue;
    if (writing->spoiled() && (is_locked || writing->spoiled_at().parent)) return fail(writing->failure());
    WICK_TRY(writing->losses.check_unlock(holder.takers));
    if (writing->fate == Fate::dropped) return fail(Code::io, "a writer of one of its files was killed");
  }
  return {};
}

// Programs write shared memory under locks of any mode, so the next machine needs it after any last unlock.
Result<void> Locks::publish_memory(const LockedFile& file, const Holder& holder, const Unlock& unlock) {
  const Inode& inode = *holder.inode;
  if (!inode.writing || !holder.can_map() || !(inode.writing->mapped || file.lock.is_kept_whole())) return {};
  if (unlock.pages == Pages::unsent)
    WICK_TRY(tree_.kernel_cache.drop_pages(inode, 0, 0, tree_.client.deadline()));
  return tree_.drafts.publish_all([&](const Inode& each) { return &each == &inode; });
}

// The lock is given up even if publishing fails. If a change may yet take effect, the lock counts as lost.
Result<void> Locks::give_up(const File& file, FileLock::Owner owner, const LockRanges& most,
                            const Unlock& unlock) {
  const auto found = file->holders.find(owner);
  if (found == file->holders.end()) return {};
  const Holder holder = found->second;
  LockRanges kept = file->lock.held_by(owner);
  kept.limit_to(most);
  Result<void> published;
  // A reader's lock says nothing of the files that it is still writing.
  if (gives_up_exclusive(file->lock.held_by(owner), kept)) {
    published = outcome_of_save(publish_changes(*file, holder, unlock));
  } else if (kept.empty()) {
    published = outcome_of_save(publish_memory(*file, holder, unlock));
  }
  if (holder.inode->writing && holder.inode->writing->mapped) file->lock.keep_whole();
  tree_.client.claimant->wait_for_changes();
  file->lock.check_by(tree_.loop.now() + kClaimSilence);
  if (!file->holders.contains(owner))
    return !published && is_outage(published.error()) ? published : fail(lock_lost(*holder.inode));
  LockRanges left = file->lock.held_by(owner);
  left.limit_to(most);
  if (!gives_up_exclusive(left, {})) {
    for (const auto& [taker, note] : std::exchange(file->holders.at(owner).notes, {})) {
      if (note->was_read()) file->lock.release_once_idle();
    }
  }
  file->lock.limit(owner, most);
  if (file->lock.held_by(owner).empty()) file->holders.erase(owner);
  file->last_used = tree_.loop.now();
  return published;
}

}  // namespace wick::mount
