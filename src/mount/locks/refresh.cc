#include "mount/locks/refresh.h"

namespace wick::mount {
namespace {

Result<void> drop_pages(Tree& tree, Inode& inode) {
  WICK_TRY(tree.kernel_cache.drop_pages(inode, 0, 0, tree.client.deadline()));
  inode.has_stale_pages = false;
  return {};
}

// The caller has the inode's turn.
void become_version(Tree& tree, Inode& inode, Entry entry) {
  entry.name = inode.entry.name;
  inode.entry = std::move(entry);
  inode.hold = Files(tree.client).hold(inode.entry.file());
  inode.has_stale_pages = true;
  if (inode.writing) {
    // The holder of another range may write before this lock's taker goes on.
    const bool under_range_locks = inode.writing->edits.has_value();
    inode.writing->start_from(inode.entry.size);
    if (under_range_locks) inode.writing->edits.emplace();
  }
  ++tree.loop.counter("mount_files_refreshed_total");
}

// Nothing if the inode is up to date.
Result<std::optional<Entry>> newer_version(Tree& tree, const Inode& inode) {
  const InodeRef parent = inode.parent;
  if (!parent) return std::nullopt;
  std::optional<Entry> entry =
      WICK_TRY(tree.committer.lookup(tree.client, parent->entry.capability, std::string(inode.entry.name)))
          .value;
  if (!entry || entry->kind != EntryKind::file || Inodes::serial_of(*parent, *entry) != inode.serial)
    return std::nullopt;
  const bool is_own = inode.writing == nullptr || inode.writing->origin != Origin::merged;
  return is_own && entry->capability == inode.entry.capability ? std::nullopt : entry;
}

// Whether the file lost its last name at this place. Only the history tells that from a rename, after which
// writes must not be dropped: a rename leaves no version behind.
bool has_ended(const Inode& inode, const Inode& parent, std::span<const PastEntry> history,
               const std::optional<Entry>& current) {
  const PastEntry* last = nullptr;
  const Entry* successor = nullptr;
  for (const PastEntry& past : history) {
    if (past.unfinished || past.entry.version < inode.entry.version) continue;
    if (Inodes::serial_of(parent, past.entry) == inode.serial) {
      last = &past;
      successor = nullptr;
    } else if (successor == nullptr) {
      successor = &past.entry;
    }
  }
  if (last == nullptr || last->entry.links > 1) return false;
  if (successor == nullptr && current) successor = &*current;
  return last->removed || (successor != nullptr && successor->changed <= last->ended);
}

// A taker that finds its lock file removed starts again with a new one, so it must be able to tell.
Result<void> notice_removal(Tree& tree, Inode& inode) {
  // Removing the name here also ends its older files, of which Linux hears nothing.
  if (!inode.parent) tree.kernel_cache.drop_attributes(inode);
  if (!inode.parent || inode.entry.version == 0 || (inode.writing && inode.writing->hides_entry)) return {};
  const Place place{inode.parent, inode.entry.name};
  const std::optional<Entry> current =
      WICK_TRY(tree.committer.lookup(tree.client, place.parent->entry.capability, place.name)).value;
  if (current && Inodes::serial_of(*place.parent, *current) == inode.serial) return {};
  if (!has_ended(inode, *place.parent, WICK_TRY(Names(tree.client).history(place.target())), current))
    return {};
  const auto turn = take_turn(tree.loop, inode);
  if (inode.parent != place.parent || inode.entry.name != place.name) return {};
  tree.index.will_change(inode);
  Inodes::unlink(inode);
  if (inode.writing) inode.writing->let_go_of_name();
  tree.kernel_cache.drop_attributes(inode);
  tree.kernel_cache.drop(*place.parent, place.name);
  return {};
}

Result<void> bring_up_to_date(Tree& tree, Inode& inode) {
  tree.drafts.wait_to_open(&inode);
  if (inode.writing && (inode.writing->spoiled() || inode.writing->lost_lock)) {
    const auto turn = take_turn(tree.loop, inode);
    if (tree.drafts.start_over(inode)) inode.entry.capability = {};
  }
  if (inode.unpublished() && inode.writing->replaces()) return {};
  if (WICK_TRY(newer_version(tree, inode))) {
    // What has been written here is merged into that version first.
    if (inode.writing) WICK_TRY(drop_pages(tree, inode));
    WICK_TRY(tree.drafts.sync(inode));
    const auto turn = take_turn(tree.loop, inode);
    std::optional<Entry> entry = WICK_TRY(newer_version(tree, inode));
    if (entry && (!inode.writing || inode.writing->is(DraftState::saved)))
      become_version(tree, inode, *std::move(entry));
  }
  WICK_TRY(tree.inputs.locked(inode));
  return inode.has_stale_pages ? drop_pages(tree, inode) : Result<void>();
}

// An appender that lost the race to create its file has added to the winner's, and never had an entry.
Result<void> join_merged_file(Tree& tree, Inode& inode) {
  const std::optional<Entry> theirs = WICK_TRY(tree.committer.current(inode.target()));
  if (!theirs || theirs->kind != EntryKind::file || !inode.parent) return {};
  tree.index.will_change(inode);
  tree.inodes.give_serial(inode, Inodes::serial_of(*inode.parent, *theirs));
  return {};
}

}  // namespace

Result<void> refresh(Tree& tree, Inode& inode) {
  WICK_TRY(notice_removal(tree, inode));
  return bring_up_to_date(tree, inode);
}

Result<void> refresh_others(Tree& tree, const Inode& locked, const std::set<pid_t>& takers) {
  if (locked.parent) {
    for (const InodeRef& version : tree.inodes.at_name(*locked.parent, locked.entry.name)) {
      if (version.get() != &locked && version->serial == locked.serial && version->handles > 0 &&
          !version->writing)
        WICK_TRY(bring_up_to_date(tree, *version));
    }
  }
  for (const InodeRef& inode : tree.drafts.open_files()) {
    const std::shared_ptr<Writing> writing = inode->writing;
    if (inode.get() != &locked && writing && writing->is(DraftState::saved) &&
        std::ranges::any_of(takers, [&](pid_t taker) { return writing->writers.includes(taker); }))
      WICK_TRY(bring_up_to_date(tree, *inode));
  }
  return {};
}

Result<void> give_stored_number(Tree& tree, Inode& inode) {
  if (inode.entry.version != 0) return {};
  tree.drafts.wait_for_releases();
  const auto turn = take_turn(tree.loop, inode);
  if (inode.writing && inode.writing->is(DraftState::queued)) tree.behind.queue().flush();
  if (inode.entry.version == 0 && inode.parent && inode.writing && inode.writing->origin == Origin::merged)
    return join_merged_file(tree, inode);
  // A draft that was renamed over an entry, or is a declared output, cannot be in a race to create the name.
  if (inode.entry.version != 0 || !tree.drafts.may_publish(inode) || inode.writing->hides_entry) return {};
  Writing& writing = *inode.writing;
  WICK_TRY(tree.publisher.withdraw_pending(inode));
  if (inode.entry.version != 0) return {};
  const Result<void> published = tree.publisher.publish_as_new(inode);
  if (published || published.error().code != Code::exists || writing.reservation) return published;

  std::optional<Entry> theirs = WICK_TRY(tree.committer.current(inode.target()));
  if (!theirs || theirs->kind != EntryKind::file) return published;
  tree.index.will_change(inode);
  tree.inodes.give_serial(inode, Inodes::serial_of(*inode.parent, *theirs));
  // What has been written already replaces their version or is added to it, as it would have with no lock.
  if (inode.entry.size == 0) become_version(tree, inode, *std::move(theirs));
  return {};
}

}  // namespace wick::mount
