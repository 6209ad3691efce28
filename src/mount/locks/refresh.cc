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
  if (inode.writing) inode.writing->start_from(inode.entry.size);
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

}  // namespace

Result<void> refresh(Tree& tree, Inode& inode) {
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

Result<void> refresh_open_drafts(Tree& tree, pid_t process) {
  for (const InodeRef& inode : tree.drafts.open_files()) {
    const std::shared_ptr<Writing> writing = inode->writing;
    if (writing && writing->is(DraftState::saved) && writing->writers.includes(process))
      WICK_TRY(refresh(tree, *inode));
  }
  return {};
}

Result<void> give_stored_number(Tree& tree, Inode& inode) {
  if (inode.entry.version != 0) return {};
  tree.drafts.wait_for_releases();
  const auto turn = take_turn(tree.loop, inode);
  if (inode.writing && inode.writing->is(DraftState::queued)) tree.behind.queue().flush();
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
