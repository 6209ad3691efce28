#include "mount/locks/refresh.h"

#include "client/claims/claimant.h"
#include "mount/drafts/others_lines.h"
#include "mount/fuse/open_files.h"
#include "mount/fuse/revoked_folders.h"
#include "protocol/claim.wick.h"

namespace wick::mount {
namespace {

constexpr Duration kPatienceWithCreator = 500ms;
constexpr Duration kPatienceWithWriter = 2s;
constexpr Duration kRetryPause = 5ms;

// The caller has the inode's turn.
void become_version(Tree& tree, Inode& inode, Entry entry) {
  entry.name = inode.entry.name;
  inode.entry = std::move(entry);
  inode.hold = Files(tree.client).hold(inode.entry.file());
  inode.has_stale_pages = true;
  inode.follows = nullptr;
  if (inode.writing) {
    // The holder of another range may write before this lock's taker goes on.
    const bool under_range_locks = inode.writing->edits.has_value();
    inode.writing->start_from(inode.entry.size);
    if (under_range_locks) inode.writing->edits.emplace();
  }
  ++tree.loop.counter("mount_files_refreshed_total");
}

Result<Leased<std::optional<Entry>>> look_up(Tree& tree, const Place& place) {
  return past_revocations(tree.client, place.parent, [&] {
    return tree.committer.lookup(tree.client, place.parent->entry.capability, place.name);
  });
}

// Nothing if the inode is up to date.
Result<std::optional<Entry>> newer_version(Tree& tree, const Inode& inode) {
  const InodeRef parent = inode.parent;
  if (!parent || inode.displaced) return std::nullopt;
  auto found = look_up(tree, {parent, inode.entry.name});
  // A program can still lock other files once the directory of its log has gone.
  if (!found && (found.error().code == Code::not_found || found.error().code == Code::bad_capability))
    return std::nullopt;
  std::optional<Entry> entry = WICK_TRY(std::move(found)).value;
  if (!entry || entry->kind != EntryKind::file || Inodes::serial_of(*parent, *entry) != inode.serial)
    return std::nullopt;
  const bool is_own = inode.writing == nullptr || !inode.writing->is_merged();
  return is_own && entry->capability == inode.entry.capability ? std::nullopt : entry;
}

// Readers that share a log's draft have had its lines in another order than the saved one, and would lose
// their places in that. So the new lines are added at the end instead. If a taker may read those pages too,
// nothing can serve both, and it must open the log again. The caller has the inode's turn.
Result<bool> extend_for_followers(Tree& tree, Inode& inode, const Entry& newer, const Takers& takers) {
  const bool is_merged = inode.writing && inode.writing->is_merged();
  const bool has_unsaved_lines =
      inode.follows && tree.drafts.may_publish(*inode.follows) && inode.follows->writing->only_appended();
  if (!is_merged && !has_unsaved_lines) return false;
  const auto may_be_takers = [&](uint64_t handle) {
    const pid_t opener = opener_in(handle);
    return opener == 0 || tree.processes.has_ended(opener) ||
           takers.contains(tree.processes.process_of(opener));
  };
  if (std::ranges::all_of(inode.readers, may_be_takers)) return false;
  if (is_merged && !inode.writing->writers.is_mappable() &&
      std::ranges::none_of(inode.readers, may_be_takers))
    return note_others_lines(tree.client, inode, newer.file(), newer.file());
  return fail(Code::version_conflict, "another program here is reading the log's lines in another order");
}

// The inodes of the file that are open. A declared output's have `follow_draft`, and a log's followers
// have their own way.
std::vector<InodeRef> open_versions(Tree& tree, const Inode& file) {
  if (!file.parent || tree.outputs.covers({file.parent, file.entry.name})) return {};
  std::vector<InodeRef> versions = tree.inodes.at_name(*file.parent, file.entry.name);
  std::erase_if(versions, [&](const InodeRef& each) {
    return each->serial != file.serial || each->handles == 0 || each->split_from || each->follows_log;
  });
  return versions;
}

bool follows_holder(Tree& tree, const Inode& inode) {
  return inode.follows && std::ranges::count(open_versions(tree, inode), &inode, &InodeRef::get) > 0;
}

// No unlock publishes a declared output, so a reader that locks it is shown the job's draft instead.
void follow_draft(Tree& tree, Inode& inode) {
  if (follows_holder(tree, inode) && !inode.follows->unpublished()) become_version(tree, inode, inode.entry);
  if (inode.writing || !inode.was_locked) return;
  if (inode.parent && tree.outputs.covers({inode.parent, inode.entry.name})) {
    const InodeRef draft = tree.inodes.unpublished(*inode.parent, inode.entry.name);
    if (draft && draft->serial == inode.serial && draft->writing->builds_on_name()) inode.follows = draft;
  }
  if (inode.follows) inode.superseded = inode.has_stale_pages = true;
}

// Whether it was made by an open that would have taken another machine's file as well, and has nothing
// unsaved.
bool may_have_rival(const Inode& inode) {
  const Writing& writing = *inode.writing;
  return inode.lost_creation || (inode.entry.version == 0 && inode.entry.size == 0 && !writing.replaces() &&
                                 !writing.reservation && !writing.spoiled() && !writing.lost_lock);
}

// A taker that finds its lock file gone from its name starts again with a new one, so it must be able to
// tell. Nothing says for sure whether the file was removed or renamed, so what is written to it is still
// saved.
Result<void> notice_displacement(Tree& tree, Inode& inode) {
  if (inode.parent && inode.entry.version != 0 && !(inode.writing && inode.writing->hides_entry)) {
    const Place place{inode.parent, inode.entry.name};
    const Result<Leased<std::optional<Entry>>> found = look_up(tree, place);
    if (!found && found.error().code != Code::not_found) return fail(found.error());
    const bool is_there =
        found && found->value && Inodes::serial_of(*place.parent, *found->value) == inode.serial;
    if (is_there && !inode.displaced) return {};
    const auto turn = take_turn(tree.loop, inode);
    // This mount may have renamed it meanwhile.
    inode.displaced = !is_there && inode.parent == place.parent && inode.entry.name == place.name;
    if (inode.displaced) {
      tree.index.will_change(inode);
      inode.superseded = true;
      // Having only been opened with `O_TRUNC`, it must not empty its successor.
      if (Writing* writing = inode.writing.get();
          writing && writing->unpublished() && inode.entry.size == 0) {
        writing->let_go_of_name();
        writing->forget_emptying();
      }
    }
  } else if (inode.parent) {
    return {};
  }
  // Linux hears nothing of the older files that go when this mount removes their name.
  tree.kernel_cache.drop_attributes(inode);
  return {};
}

Result<bool> is_still_reserved(const Client& client, const Inode& inode) {
  if (!inode.parent) return false;
  proto::ClaimIds request;
  request.set_claimant(claimant_of(client));
  request.add_ids(inode.writing->reservation->token());
  const Port port = inode.parent->entry.capability.port;
  return WICK_TRY(proto::ClaimsStub(client.session.kernel()).confirm({port}, request, {client.deadline()}))
      .lost()
      .empty();
}

// The caller has the inode's turn.
Result<void> name_new_file(Tree& tree, Inode& inode) {
  if (inode.writing && inode.writing->is(DraftState::queued)) tree.behind.queue().flush();
  // A declared output has no stored file until its task ends.
  if (inode.entry.version != 0 || !tree.drafts.may_publish(inode)) return {};
  Writing& writing = *inode.writing;
  WICK_TRY(tree.publisher.withdraw_pending(inode));
  if (inode.entry.version != 0) return {};
  // What has been written replaces a rival's version or is added to it, as it would with no lock.
  if (writing.hides_entry || writing.unheard || inode.entry.size > 0) return tree.drafts.sync_in_turn(inode);
  std::optional<Entry> theirs;
  // The winner's file may be gone again by the time that it is looked up.
  for (const Instant began = tree.loop.now();;) {
    if (!inode.parent) return {};
    const Result<void> published =
        past_revocations(tree.client, inode.parent, [&] { return tree.publisher.publish_as_new(inode); });
    if (published || published.error().code != Code::exists) return published;
    // An exclusive creator shares its file with plain openers, but never with another of its kind.
    if (writing.reservation && !WICK_TRY(is_still_reserved(tree.client, inode))) return published;
    theirs = WICK_TRY(tree.committer.current(inode.target()));
    if (theirs && theirs->kind != EntryKind::file) return published;
    if (theirs) break;
    // The name is reserved for a creator that may keep its file unsaved for good. A plain save passes that.
    if (tree.loop.now() > began + kPatienceWithCreator) return tree.drafts.sync_in_turn(inode);
    tree.loop.sleep_for(kRetryPause);
  }
  if (writing.reservation) writing.let_go_of_name();
  become_version(tree, inode, *std::move(theirs));
  inode.lost_creation = true;
  return {};
}

}  // namespace

Result<void> tell_linux(Tree& tree, Inode& inode) {
  if (!inode.has_stale_pages && inode.agreed_size == inode.entry.size) return {};
  return tree.kernel_turns.change_bytes(inode, tree.client.deadline(),
                                        [] { return std::optional<uint64_t>(); });
}

Result<void> bring_up_to_date(Tree& tree, Inode& inode, const Takers& takers) {
  tree.drafts.wait_to_open(&inode);
  if (inode.writing && (inode.writing->spoiled() || inode.writing->lost_lock)) {
    const auto turn = take_turn(tree.loop, inode);
    if (tree.drafts.start_over(inode)) inode.entry.capability = {};
  }
  if (inode.unpublished() && inode.writing->replaces()) return {};
  if (WICK_TRY(newer_version(tree, inode))) {
    // What has been written here is merged into that version first.
    if (inode.has_stale_pages) WICK_TRY(tell_linux(tree, inode));
    if (inode.writing) WICK_TRY(tree.kernel_cache.drop_pages(inode, 0, 0, tree.client.deadline()));
    WICK_TRY(tree.drafts.sync(inode));
    const auto take_newer = [&]() -> Result<std::optional<uint64_t>> {
      // The holder of another range may have written since.
      if (inode.unpublished()) WICK_TRY(tree.drafts.sync_in_turn(inode));
      std::optional<Entry> entry = WICK_TRY(newer_version(tree, inode));
      if (!entry || (inode.writing && !inode.writing->is(DraftState::saved))) return std::nullopt;
      if (WICK_TRY(extend_for_followers(tree, inode, *entry, takers))) return show_others_lines(inode);
      become_version(tree, inode, *std::move(entry));
      return 0;
    };
    WICK_TRY(tree.kernel_turns.change_bytes(inode, tree.client.deadline(), take_newer));
  }
  follow_draft(tree, inode);
  return tell_linux(tree, inode);
}

Result<void> refresh(Tree& tree, Inode& inode, const Takers& takers) {
  inode.was_locked = true;
  WICK_TRY(notice_displacement(tree, inode));
  return bring_up_to_date(tree, inode, takers);
}

Result<void> refresh_others(Tree& tree, const Inode& locked, std::span<const InodeRef> writable,
                            const Takers& takers) {
  if (locked.parent) {
    for (const InodeRef& version : tree.inodes.at_name(*locked.parent, locked.entry.name)) {
      if (version.get() != &locked && version->serial == locked.serial && version->handles > 0 &&
          !version->writing)
        WICK_TRY(bring_up_to_date(tree, *version, takers));
    }
  }
  for (const InodeRef& inode : writable) {
    const std::shared_ptr<Writing> writing = inode->writing;
    if (inode.get() == &locked || !writing) continue;
    // A file that can never be named fails at its own save, and need not fail the lock.
    if (const Result<void> named = may_have_rival(*inode) ? give_stored_number(tree, *inode) : Result<void>();
        !named && may_pass(named.error()))
      return named;
    if (is_log_with_own_offset(*inode) && !writing->writers.is_mappable()) continue;
    // An edit that is out of date fails at its own save too.
    const bool can_follow = writing->unpublished() && writing->only_appended() && !writing->lost_lock;
    if (writing->is(DraftState::saved) || can_follow) WICK_TRY(bring_up_to_date(tree, *inode, takers));
  }
  return {};
}

void show_draft_to_holder(Tree& tree, Inode& changed) {
  // Two threads may have changed both inodes at once.
  if (std::exchange(changed.follows, nullptr)) changed.has_stale_pages = true;
  if (!changed.parent || changed.parent->directory->children.count(changed.entry.name) < 2) return;
  const Takers takers = tree.locks.exclusive_takers(changed);
  const auto is_takers = [&](uint64_t handle) {
    return !takers.empty() && opener_in(handle) != 0 &&
           takers.contains(tree.processes.process_of(opener_in(handle)));
  };
  const auto may_follow = [&](const Inode& other) {
    const Writing* writing = other.writing.get();
    if (writing != nullptr && (!writing->is(DraftState::saved) || writing->mapped)) return false;
    const Inode& shown = other.follows && !other.follows->unpublished() ? *other.follows : other;
    return shown.entry.capability == changed.entry.capability &&
           std::ranges::all_of(other.readers, is_takers) &&
           std::ranges::all_of(other.write_handles, is_takers);
  };
  for (const InodeRef& other : open_versions(tree, changed)) {
    if (changed.follows) return;
    if (other.get() == &changed || (other->writing && other->writing->catching_up) ||
        (other->follows.get() != &changed && !may_follow(*other)))
      continue;
    other->follows = changed.shared_from_this();
    other->superseded = other->has_stale_pages = true;
    // A write through the other inode keeps Linux's lock on that while it waits for this change.
    std::ignore = tree.kernel_turns.change_bytes(*other, tree.loop.now() + kPatienceWithWriter,
                                                 [] { return std::optional<uint64_t>(0); });
  }
}

void stop_showing_drafts(Tree& tree, const Inode& locked, const Takers& takers) {
  for (const InodeRef& other : open_versions(tree, locked)) {
    if (other->follows && !other->follows->unpublished())
      std::ignore = bring_up_to_date(tree, *other, takers);
  }
}

Result<void> save_other_drafts(Tree& tree, Inode& inode) {
  if (!inode.parent || !inode.writing || inode.unpublished()) return {};
  if (const InodeRef followed = inode.follows) {
    inode.writing->catching_up = true;
    const Finally done([writing = inode.writing] { writing->catching_up = false; });
    WICK_TRY(tree.drafts.sync(*followed));
    const auto turn = take_turn(tree.loop, inode);
    std::optional<Entry> entry = WICK_TRY(newer_version(tree, inode));
    if (entry && inode.follows) become_version(tree, inode, *std::move(entry));
    return {};
  }
  std::vector<InodeRef> versions = tree.inodes.at_name(*inode.parent, inode.entry.name);
  std::erase_if(versions, [&](const InodeRef& each) { return each->serial != inode.serial; });
  if (versions.size() < 2) return {};
  bool is_any_locked = false;
  bool is_locked = false;
  tree.locks.for_each_held([&](const FileLock& lock, const LockRanges&, const Inode&) {
    is_any_locked = true;
    is_locked |= lock.serial() == inode.serial;
  });
  for (const InodeRef& other : versions) {
    const bool is_under_lock =
        is_locked || (is_any_locked && other->entry.capability == inode.entry.capability);
    if (is_under_lock && other.get() != &inode && other->unpublished()) WICK_TRY(tree.drafts.sync(*other));
  }
  return {};
}

Result<void> give_stored_number(Tree& tree, Inode& inode) {
  Semaphore::Held turn;
  if (inode.entry.version == 0) {
    tree.drafts.wait_for_releases();
    turn = WICK_TRY(tree.drafts.take_turn_to_save(inode));
    WICK_TRY(name_new_file(tree, inode));
  }
  if (!inode.parent || !std::exchange(inode.lost_creation, false)) return {};
  tree.index.will_change(inode);
  tree.inodes.give_serial(inode, Inodes::serial_of(*inode.parent, inode.entry));
  return {};
}

}  // namespace wick::mount
