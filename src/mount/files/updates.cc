#include "mount/files/updates.h"

#include "client/claims/claimant.h"
#include "mount/files/followers.h"
#include "mount/files/footing.h"
#include "mount/files/handles.h"
#include "mount/files/others_lines.h"
#include "mount/files/revoked_folders.h"
#include "protocol/claim.wick.h"

namespace wick::mount {
namespace {

constexpr Duration kPatienceWithCreator = 500ms;
constexpr Duration kRetryPause = 5ms;

// Linux's pages may still be written back, and only what differs from their old bytes is a change.
void keep_old_pages(Core& core, Inode& inode) {
  Writing* writing = inode.writing.get();
  if (writing == nullptr || !writing->is_mappable || writing->old_pages) return;
  const File old = inode.entry.file();
  writing->old_pages = writing->draft ? writing->draft : Files(core.client).draft(&old);
}

void take_entry(Core& core, Inode& inode, Entry entry) {
  entry.name = inode.entry.name;
  inode.keep_size_in_linux();
  inode.entry = std::move(entry);
  inode.hold = Files(core.client).hold(inode.entry.file());
  inode.has_stale_pages = true;
  inode.follows = nullptr;
  ++core.loop.counter("mount_files_refreshed_total");
}

// For these two the caller has the inode's turn. The first drops any draft.
void become_version(Core& core, Inode& inode, Entry entry) {
  keep_old_pages(core, inode);
  take_entry(core, inode, std::move(entry));
  if (inode.writing) inode.writing->start_from(inode.entry.size);
}

Result<void> move_changes_onto(Core& core, Inode& inode, const Entry& entry) {
  Writing& writing = *inode.writing;
  std::unique_ptr<Draft> replayed = WICK_TRY(writing.changes().replay(core.client, entry, *writing.draft));
  const Entry own = inode.entry;
  keep_old_pages(core, inode);
  writing.move_onto(entry.size, std::move(replayed));
  take_entry(core, inode, entry);
  inode.entry.size = writing.draft->size();
  if (inode.mode_set) inode.entry.mode = own.mode;
  if (inode.time_set || own.modified > entry.modified) inode.entry.modified = own.modified;
  return {};
}

Result<Leased<std::optional<Entry>>> look_up(Core& core, const Place& place) {
  return past_revocations(core.client, place.parent, [&] {
    return core.committer.lookup(core.client, place.parent->entry.capability, place.name);
  });
}

// Nothing if the file has left its name.
Result<std::optional<Entry>> stored_version(Core& core, const Inode& inode) {
  const InodeRef parent = inode.parent;
  if (!parent || inode.displaced) return std::nullopt;
  auto found = look_up(core, {parent, inode.entry.name});
  // A program can still lock other files once the directory of its log has gone.
  if (!found && (found.error().code == Code::not_found || found.error().code == Code::bad_capability))
    return std::nullopt;
  std::optional<Entry> entry = WICK_TRY(std::move(found)).value;
  if (!entry || entry->kind != EntryKind::file || Inodes::serial_of(*parent, *entry) != inode.serial)
    return std::nullopt;
  return entry;
}

// Nothing if the inode is up to date.
Result<std::optional<Entry>> newer_version(Core& core, const Inode& inode) {
  const std::optional<Entry> entry = WICK_TRY(stored_version(core, inode));
  const bool is_own = inode.writing == nullptr || !inode.writing->is_merged();
  return entry && is_own && entry->capability == inode.entry.capability ? std::nullopt : entry;
}

bool is_given_up(const Inode& inode) {
  return inode.handles > 0 && inode.writing && inode.writing->is_given_up() && !inode.writing->closing;
}

// Whether its draft can leave without changing the bytes under a program that is still making it.
bool is_forsaken(const Inode& inode) {
  const Writing* writing = inode.writing.get();
  return is_given_up(inode) && !writing->losses.has_editor(writing->openers) &&
         !(writing->mapped && writing->handles > 0);
}

// Readers that were given a log's lost lines would go on in the middle of another.
void cut_off_mirrors(const Inode& log) {
  const Changes& changes = log.writing->changes();
  for (const std::weak_ptr<Inode>& each : log.split_off) {
    const InodeRef follower = each.lock();
    if (follower && follower->follows && changes.only_append() && follower->entry.size > changes.base_size())
      follower->emptied = true;
  }
}

// A file that was never saved becomes a new, empty one. One that has left its name stays as it is.
Result<void> revive(Core& core, Inode& inode) {
  const auto is_new = [&] { return inode.entry.version == 0 && inode.parent && inode.writing->handles > 0; };
  if (!is_given_up(inode) || (!is_new() && !WICK_TRY(stored_version(core, inode)))) return {};
  // Dirty pages belong to the draft that is leaving.
  if (is_given_up(inode) && inode.writing->is_mappable)
    WICK_TRY(core.pages.drop(inode, 0, 0, core.client.deadline()));
  const auto change = [&]() -> Result<std::optional<uint64_t>> {
    Drafts::note_lock_held(inode);
    const std::optional<Entry> entry = WICK_TRY(stored_version(core, inode));
    if (!is_given_up(inode) || (!entry && !is_new())) return std::nullopt;
    core.sink.will_change(inode);
    keep_old_pages(core, inode);
    cut_off_mirrors(inode);
    const bool undoes_emptying = inode.writing->replaces() && has_bytes_of(entry, inode.entry);
    core.drafts.start_over(inode, entry.transform([](const Entry& stored) { return stored.size; }));
    inode.writing->has_lost_emptying = undoes_emptying;
    if (entry) take_entry(core, inode, *entry);
    tell_mirrors(core, inode);
    if (inode.writing->handles == 0) inode.writing = nullptr;
    return 0;
  };
  return core.turns.change_bytes(inode, core.client.deadline(), change);
}

// A taker that has only opened the file with `O_TRUNC` has lost nothing else, and its lock would have
// published that. If the file has been written since, its emptying counts as having come first.
Result<void> redo_emptying(Core& core, Inode& locked, const Takers& takers) {
  const std::shared_ptr<Writing> writing = locked.writing;
  const std::optional<uint64_t> handle = writing->losses.take_emptying(takers);
  const auto is_due = [&] {
    return locked.writing == writing && writing->has_lost_emptying && writing->is(DraftState::saved) &&
           locked.write_handles.contains(*handle);
  };
  if (!handle || !is_due()) return {};
  const auto change = [&]() -> Result<std::optional<uint64_t>> {
    if (!is_due()) return std::nullopt;
    WICK_TRY(core.drafts.truncate_in_turn(locked, opener_in(*handle), 0, *handle));
    return 0;
  };
  WICK_TRY(core.turns.change_bytes(locked, core.client.deadline(), change));
  return core.drafts.sync(locked);
}

// The readers of a log that is yet to be named late keep its lines meanwhile.
void revive_for_lookup(Core& core, Inode& inode, const Entry& entry) {
  if (!is_forsaken(inode) || core.processes.for_job()) return;
  const Writing& writing = *inode.writing;
  const bool may_be_saved = writing.handles == 0 && writing.is_log && writing.may_be_named_late &&
                            may_pass(writing.failure()) && has_bytes_of(entry, inode.entry);
  if (!may_be_saved) std::ignore = revive(core, inode);
}

// Readers that share a log's draft have had its lines in another order than the saved one, and would lose
// their places in that. So the new lines are added at the end instead. If a taker may read those pages too,
// nothing can serve both, and it must open the log again. The caller has the inode's turn.
Result<bool> extend_for_followers(Core& core, Inode& inode, const Entry& newer, const Takers& takers) {
  const bool is_merged = inode.writing && inode.writing->is_merged() && inode.writing->has_appender;
  const bool has_unsaved_lines =
      inode.follows && core.drafts.may_publish(*inode.follows) && inode.follows->writing->only_appended();
  if (!is_merged && !has_unsaved_lines) return false;
  const auto may_be_takers = [&](uint64_t handle) {
    const pid_t opener = opener_in(handle);
    return opener == 0 || core.processes.has_ended(opener) ||
           takers.contains(core.processes.process_of(opener));
  };
  if (std::ranges::all_of(inode.readers, may_be_takers)) return false;
  if (is_merged && !inode.writing->is_mappable && inode.writing->is(DraftState::saved) &&
      std::ranges::none_of(inode.readers, may_be_takers))
    return note_others_lines(core.client, inode, newer.file(), newer.file());
  return fail(Code::version_conflict, "another program here is reading the log's lines in another order");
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
Result<void> notice_displacement(Core& core, Inode& inode) {
  if (inode.parent && inode.entry.version != 0 && !(inode.writing && inode.writing->hides_entry)) {
    const Place place{inode.parent, inode.entry.name};
    const Result<Leased<std::optional<Entry>>> found = look_up(core, place);
    if (!found && found.error().code != Code::not_found) return fail(found.error());
    const bool is_there =
        found && found->value && Inodes::serial_of(*place.parent, *found->value) == inode.serial;
    if (is_there && !inode.displaced) return {};
    const auto turn = take_turn(core.loop, inode);
    // This mount may have renamed it meanwhile.
    inode.displaced = !is_there && inode.parent == place.parent && inode.entry.name == place.name;
    if (inode.displaced) {
      core.sink.will_change(inode);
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
  core.pages.drop_attributes(inode);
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
Result<void> name_new_file(Core& core, Inode& inode, bool is_exclusive) {
  if (inode.writing && inode.writing->is(DraftState::queued)) core.sink.flush();
  if (core.drafts.awaits_first_line(inode)) core.drafts.stop_holding(inode);
  // A declared output has no stored file until its task ends.
  if (inode.entry.version != 0 || !inode.parent || !inode.writing ||
      core.sink.holds({inode.parent, inode.entry.name}))
    return {};
  // Any other lock would be on a number that no other opener of the name will ever have.
  if (inode.writing->is_given_up()) return fail(Code::io, "its first version could not be saved");
  // A killed writer's half stays held under a reader's lock. Its task fails if another machine makes the
  // name.
  if (!is_exclusive && inode.writing->is(DraftState::held) && inode.entry.size > 0) return {};
  if (inode.writing->handles == 0) core.drafts.stop_holding(inode);
  if (inode.entry.version != 0 || !inode.writing || inode.writing->is(DraftState::saved)) return {};
  if (inode.writing->spoiled()) return fail(inode.writing->failure());
  Writing& writing = *inode.writing;
  writing.forget_fate();
  // What has been written replaces a rival's version or is added to it, as it would with no lock.
  if (writing.hides_entry || writing.unheard || inode.entry.size > 0) return core.drafts.sync_in_turn(inode);
  std::optional<Entry> theirs;
  // The winner's file may be gone again by the time that it is looked up.
  for (const Instant began = core.loop.now();;) {
    if (!inode.parent) return {};
    const Result<void> published =
        past_revocations(core.client, inode.parent, [&] { return core.publisher.publish_as_new(inode); });
    if (published || published.error().code != Code::exists) return published;
    // An exclusive creator shares its file with plain openers, but never with another of its kind.
    if (writing.reservation && !WICK_TRY(is_still_reserved(core.client, inode))) return published;
    theirs = WICK_TRY(core.committer.current(inode.target()));
    if (theirs && theirs->kind != EntryKind::file) return published;
    if (theirs) break;
    // The name is reserved for a creator that may keep its file unsaved for good. A plain save passes that.
    if (core.loop.now() > began + kPatienceWithCreator) return core.drafts.sync_in_turn(inode);
    core.loop.sleep_for(kRetryPause);
  }
  if (writing.reservation) writing.let_go_of_name();
  become_version(core, inode, *std::move(theirs));
  inode.lost_creation = true;
  return {};
}

bool can_take_other_version(const Core& core, const Inode& inode) {
  const Writing* writing = inode.writing.get();
  if (writing == nullptr || writing->is(DraftState::saved)) return true;
  return writing->is(DraftState::changed) && core.drafts.may_publish(inode) && writing->draft &&
         !writing->replaces() && !writing->unheard && !writing->lost_lock && inode.entry.version != 0;
}

// Whether somebody may have read its own machine's lines where the saved log has another's.
bool has_lines_in_own_order(const Inode& inode) {
  const Writing& writing = *inode.writing;
  return writing.has_appender && (writing.is_merged() || writing.unpublished()) &&
         (writing.is_mappable || !inode.readers.empty());
}

// There are no takers for a lookup, which leaves a log alone rather than move its readers' lines.
Result<void> update_in_place(Core& core, Inode& inode, const Takers* takers) {
  const auto change = [&]() -> Result<std::optional<uint64_t>> {
    Drafts::note_lock_held(inode);
    if (inode.unpublished() && inode.writing->is_log && inode.writing->only_appended())
      WICK_TRY(core.drafts.sync_in_turn(inode));
    std::optional<Entry> entry = WICK_TRY(newer_version(core, inode));
    if (!entry || !can_take_other_version(core, inode)) return std::nullopt;
    if (takers == nullptr && (!inode.writing || has_lines_in_own_order(inode))) return std::nullopt;
    if (takers != nullptr && WICK_TRY(extend_for_followers(core, inode, *entry, *takers)))
      return show_others_lines(inode);
    if (inode.unpublished()) {
      WICK_TRY(move_changes_onto(core, inode, *entry));
    } else {
      become_version(core, inode, *std::move(entry));
    }
    if (inode.writing) tell_mirrors(core, inode);
    return 0;
  };
  // A log's lines must not be saved ahead of its job's earlier changes.
  if (inode.unpublished()) core.drafts.wait_for_releases();
  return core.turns.change_bytes(inode, core.client.deadline(), change);
}

void take_stored_number(Core& core, Inode& inode) {
  if (!inode.parent || !std::exchange(inode.lost_creation, false)) return;
  core.sink.will_change(inode);
  core.inodes.give_serial(inode, Inodes::serial_of(*inode.parent, inode.entry));
}

Result<void> update_written_file(Core& core, Inode& inode, const Entry& entry) {
  const std::shared_ptr<Writing> writing = inode.writing;
  const bool is_behind =
      writing->is_merged() || (entry.version > inode.entry.version && !has_bytes_of(entry, inode.entry));
  // Linux may have yet to hear of an update that somebody else has begun.
  if (!is_behind) return core.turns.wait_for_changes(inode, core.client.deadline());
  if (writing->closing || !can_take_other_version(core, inode) || has_lines_in_own_order(inode)) return {};
  take_stored_number(core, inode);
  if (inode.is_renumbered()) return {};
  const Result<void> updated = update_in_place(core, inode, nullptr);
  // The newer version gets an inode of its own instead, unless that would hide an edit.
  return inode.unpublished() && !writing->only_appended() ? updated : Result<void>();
}

bool may_stand_for_name(const Inode& inode, const Entry& entry) {
  const Writing* writing = inode.writing.get();
  return inode.handles > 0 && !inode.follows_log && !inode.follows && !inode.emptied && !inode.displaced &&
         !inode.is_renumbered() &&
         (inode.entry.version > entry.version || has_bytes_of(entry, inode.entry)) &&
         (writing == nullptr || (!writing->is_merged() && !writing->spoiled()));
}

}  // namespace

Result<void> update_open_files(Core& core, const Inode& parent, const Entry& entry) {
  if (entry.kind != EntryKind::file || entry.links > 1) return {};
  std::vector<InodeRef> files = core.inodes.at_name(parent, entry.name);
  std::erase_if(files, [&](const InodeRef& each) {
    return each->handles == 0 || each->entry.version == 0 || !is_version_of(entry, each->entry);
  });
  for (const InodeRef& file : files) {
    revive_for_lookup(core, *file, entry);
    if (file->being_written() && !core.sink.covers({file->parent, file->entry.name}))
      WICK_TRY(update_written_file(core, *file, entry));
    give_new_lines(core, file, entry);
  }
  // The file keeps one inode for as long as it can, and that is its writers' if it has any.
  const bool is_written = std::ranges::any_of(files, &Inode::being_written);
  for (const InodeRef& file : files) {
    if (file->being_written() == is_written && may_stand_for_name(*file, entry)) file->superseded = false;
  }
  return {};
}

void revive_log(Core& core, Inode& log) {
  if (core.processes.for_job() || !is_forsaken(log) || !log.writing->openers.any_appends()) return;
  // After any other error each second's lines would only go into the history.
  if (log.writing->lost_lock || may_pass(log.writing->failure())) std::ignore = revive(core, log);
}

Result<void> tell_linux(Core& core, Inode& inode) {
  WICK_TRY(core.turns.wait_for_changes(inode, core.client.deadline()));
  if (!inode.has_stale_pages && !inode.size_in_linux) return {};
  return core.turns.change_bytes(inode, core.client.deadline(), [] { return std::optional<uint64_t>(); });
}

Result<void> bring_up_to_date(Core& core, Inode& inode, const Takers& takers) {
  core.drafts.wait_to_open(&inode);
  if (inode.entry.version != 0) WICK_TRY(revive(core, inode));
  if (inode.unpublished() && inode.writing->unheard) WICK_TRY(core.drafts.sync(inode));
  // A reader that mirrors this machine's edit is as fresh as that is. One of a log first has its lines saved.
  if (const InodeRef draft = inode.follows; draft && draft->unpublished()) {
    const bool is_edit = !draft->writing->only_appended();
    catch_up(core, inode);
    if (is_edit) return {};
  }
  if (can_take_other_version(core, inode) && WICK_TRY(newer_version(core, inode)))
    WICK_TRY(update_in_place(core, inode, &takers));
  return tell_linux(core, inode);
}

Result<void> update_for_lock(Core& core, Inode& locked, const Takers& takers) {
  std::vector<InodeRef> readers;
  if (!locked.directory) {
    locked.was_locked = true;
    WICK_TRY(notice_displacement(core, locked));
    if (locked.parent) readers = core.inodes.at_name(*locked.parent, locked.entry.name);
    std::erase_if(readers,
                  [&](const InodeRef& each) { return each->serial != locked.serial || each->handles == 0; });
    for (const InodeRef& each : readers) {
      if (each->unpublished() && each->writing->is_private() && !each->writing->lost_lock)
        WICK_TRY(core.drafts.sync(*each));
      if (each->writing && each->writing->is(DraftState::saved)) each->writing->is_unseen = false;
    }
    WICK_TRY(bring_up_to_date(core, locked, takers));
    if (is_given_up(locked) && locked.parent && locked.entry.size > 0)
      return fail(Code::io, "its last changes could not be saved, and it has left its name");
    if (locked.writing) WICK_TRY(redo_emptying(core, locked, takers));
    if (locked.writing) locked.writing->losses.note_lock(takers, true);
  }
  for (const InodeRef& inode : core.drafts.open_files()) {
    const std::shared_ptr<Writing> writing = inode->writing;
    if (inode.get() == &locked || !writing) continue;
    const bool is_takers =
        std::ranges::any_of(takers, [&](pid_t each) { return writing->openers.includes(each); });
    if (is_given_up(*inode) && !is_takers && !is_forsaken(*inode)) continue;
    // A file that can never be named fails at its own save, and need not fail the lock.
    if (const Result<void> named =
            is_takers && may_have_rival(*inode) ? prepare_to_lock(core, *inode, false) : Result<void>();
        !named && may_pass(named.error()))
      return named;
    // Nobody can read a stranger's log through its descriptor, and its appends go to any version.
    if (!is_takers && writing->has_appender && !writing->is_mappable) continue;
    // Nor does a stranger's follower keep the taker from its lock.
    if (const Result<void> fresh = bring_up_to_date(core, *inode, takers);
        !fresh && (is_takers || fresh.error().code != Code::version_conflict))
      return fresh;
    writing->losses.note_lock(takers, false);
  }
  for (const InodeRef& each : readers) {
    if (each.get() != &locked && each->handles > 0 && (!each->writing || is_forsaken(*each)))
      WICK_TRY(bring_up_to_date(core, *each, takers));
  }
  return {};
}

Result<void> prepare_to_lock(Core& core, Inode& inode, bool is_exclusive) {
  Semaphore::Held turn;
  if (inode.entry.version == 0) {
    core.drafts.wait_for_releases();
    if (!inode.parent || !core.sink.holds({inode.parent, inode.entry.name})) WICK_TRY(revive(core, inode));
    turn = WICK_TRY(core.drafts.take_turn_to_save(inode));
    WICK_TRY(name_new_file(core, inode, is_exclusive));
  }
  take_stored_number(core, inode);
  return {};
}

}  // namespace wick::mount
