#include "mount/drafts/sequels.h"

#include <ranges>

#include "mount/drafts/writing.h"

namespace wick::mount {
namespace {

// It allows for a shell that starts `mv`.
constexpr Duration kLongestWait = 5ms;
constexpr Duration kExpectedFor = 1s;

bool is_soundly_pending(const Inode& inode) {
  const Writing& writing = *inode.writing;
  return inode.parent && writing.is(DraftState::pending) && !writing.lost_lock &&
         !writing.lost_while_pending && !writing.unheard && !writing.own_serial;
}

// Any other draft may yet have to be merged with another machine's version, renumbered or refused.
bool needs_only_naming(const Inode& inode) {
  const Writing& writing = *inode.writing;
  return is_soundly_pending(inode) && writing.pending_version->is_undisturbed() &&
         (writing.replaces() || writing.reservation) && inode.entry.version == 0;
}

}  // namespace

bool will_be_named_as_it_is(const Inode& inode) {
  const Writing* writing = inode.writing.get();
  if (writing == nullptr || !writing->closing || !writing->close_covered || !is_soundly_pending(inode))
    return false;
  // A save keeps the mode and number that another machine has given the name.
  const Entry* saved = writing->pending_version->sure_entry();
  return saved != nullptr && saved->mode == inode.entry.mode && saved->serial == inode.entry.serial;
}

void Sequels::wait_for_one(const Inode& inode) {
  const bool may_be_lock = inode.writing->reservation && inode.entry.size == 0;
  if ((loop_.now() >= expected_until_ && !may_be_lock) || !needs_only_naming(inode)) return;
  const Wait& wait = waits_[inode.id] = Wait::open;
  const Finally end([&] { waits_.erase(inode.id); });
  changed_.wait_for([&] { return wait != Wait::open; }, loop_.now() + kLongestWait);
  changed_.wait_for([&] { return wait != Wait::lent; });
}

void Sequels::hurry() {
  for (Wait& wait : waits_ | std::views::values) {
    if (wait == Wait::open) wait = Wait::over;
  }
  changed_.notify_all();
}

bool Sequels::is_open(const Inode& inode) const {
  const auto wait = waits_.find(inode.id);
  return wait != waits_.end() && wait->second == Wait::open && needs_only_naming(inode);
}

bool Sequels::note_lookup(const Inode& inode) {
  if (inode.writing && inode.writing->closing) expected_until_ = loop_.now() + kExpectedFor;
  return is_open(inode);
}

InodeRef Sequels::borrow(const Place& place) {
  if (waits_.empty() || !place.parent) return nullptr;
  const std::vector<InodeRef> there = inodes_.at_name(*place.parent, place.name);
  if (there.size() != 1 || there.front()->parent != place.parent || !is_open(*there.front())) return nullptr;
  waits_[there.front()->id] = Wait::lent;
  const std::shared_ptr<void> loan(nullptr, [this, file = there.front()](void*) {
    if (const auto wait = waits_.find(file->id); wait != waits_.end()) wait->second = Wait::over;
    changed_.notify_all();
  });
  return {loan, there.front().get()};
}

}  // namespace wick::mount
