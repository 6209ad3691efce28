#include "mount/files/publisher.h"

#include "client/claims/claimant.h"
#include "client/claims/staged_version.h"
#include "client/leases/permits.h"
#include "mount/files/footing.h"
#include "mount/files/others_lines.h"
#include "mount/files/revoked_folders.h"
#include "mount/files/right_of_way.h"

namespace wick::mount {
namespace {

constexpr size_t kUploadsAtOnce = 16;
constexpr int kMostConditionalTries = 4;
constexpr size_t kMostPagesSearched = 16;
// The servers refuse receipts that are much older than this.
constexpr Duration kUploadStaysGood = 10s;
// A new file that is closed this soon keeps its last write's time, which programs such as git have noted.
constexpr Duration kPromptClose = 500ms;

std::unexpected<Error> changed_elsewhere() {
  return fail(Code::version_conflict, "another machine changed it while it was being edited here");
}

// The version whose place in the history a save takes, or 0. Any other may be the last good `fsync`.
uint64_t outgrown(const Writing& writing, uint64_t base) {
  return writing.has_been_saved && writing.changes().only_grow() ? base : 0;
}

NameOptions options_for(Loop& loop, const Inode& inode, bool yields = false) {
  const Writing& writing = *inode.writing;
  const uint64_t serial = writing.own_serial.value_or(inode.serial);
  // `touch` accepts an outdated name as it is, even if that has no file.
  const bool is_only_touched = inode.entry.version == 0 && inode.entry.size == 0 && inode.time_set;
  NameOptions options = {.mode = inode.entry.mode,
                         .modified = inode.entry.modified,
                         .reservation = writing.reservation.get(),
                         .serial = serial,
                         .links = inode.entry.links,
                         .changed = inode.entry.changed,
                         .interim = writing.is_log || (writing.handles > 0 && !writing.closing),
                         .outgrows = outgrown(writing, inode.entry.version),
                         .builds_on = writing.builds_on_name() && !is_only_touched,
                         .settles = writing.settles,
                         .is_output = writing.is_output};
  // A reservation that the servers have is condition enough. Its holder has made the file, as `>` does.
  const bool is_reserved = writing.reservation && writing.reservation->token() != 0;
  if (writing.reservation ? !is_reserved || writing.only_appended() : !writing.replaces())
    options.if_version = inode.entry.version;
  if (!options.if_version) options.if_version = writing.replaces_only;
  if (!options.if_version && replaces_only_own_file(inode)) options.if_serial = inode.entry.serial;
  const bool is_plain = inode.is(EntryKind::file) && inode.entry.links <= 1;
  // A file that has been moved here takes the name's place with its own number and mode.
  if (writing.hides_entry || !is_plain) return options;
  const bool is_saved = inode.entry.version != 0;
  if (is_saved && inode.entry.serial != 0) options.serial = inode.entry.serial;
  options.rewrite = {.base = is_saved ? inode.entry.capability.object : 0,
                     .new_serial = is_saved ? Inodes::new_serial(loop) : serial,
                     .keeps_mode = is_saved && !inode.mode_set,
                     .yields = yields && options.if_version && !writing.reservation};
  return options;
}

Claimant::Operation while_lock_holds(const Client& client, const Inode& inode) {
  return {*client.claimant, [writing = inode.writing] { return writing->lost_lock.has_value(); }};
}

// The draft's bytes go to the stored file with this serial from now on.
void join(Inode& inode, uint64_t serial) {
  if (inode.entry.version == 0 && !inode.was_locked) inode.lost_creation = serial != inode.entry.serial;
  inode.entry.version = std::max(inode.entry.version, kSomeVersion);
  inode.entry.serial = serial;
}

// Makes the next try of a draft that fits as it is conditional on what its name has now.
void aim_at(const std::optional<Entry>& current, Inode& inode) {
  Writing& writing = *inode.writing;
  if (!writing.replaces()) inode.entry.version = version_of(current);
  if (replaces_only_own_file(inode))
    writing.replaces_only =
        current && current->links <= 1 ? std::nullopt : std::optional(version_of(current));
}

}  // namespace

Result<void> Publisher::publish(Inode& inode) {
  WICK_CHECK(inode.writing && !inode.writing->is(DraftState::queued));
  // Under a claim a queued version has no condition left, so it would undo this one. Callers have flushed the
  // queue, but the file may have been closed and opened again while they waited.
  const auto is_queued = [](const InodeRef& each) {
    return each->writing && each->writing->is(DraftState::queued);
  };
  while (sink_.is_behind() && inode.parent &&
         std::ranges::any_of(inodes_.at_name(*inode.parent, inode.entry.name), is_queued))
    sink_.flush();
  if (!inode.unpublished() || !inode.parent) return {};
  return publish_queued(inode);
}

Result<void> Publisher::publish_queued(Inode& inode) {
  WICK_CHECK(inode.unpublished() && inode.parent);
  const auto operation = while_lock_holds(client_, inode);
  WICK_TRY(past_revocations(client_, inodes_, inode, [&] { return save(inode); }));
  published(inode);
  return {};
}

Result<void> Publisher::publish_as_new(Inode& inode) {
  NameOptions options = options_for(client_.session.loop(), inode);
  options.if_version = 0;
  options.rewrite.reset();
  Result<Entry> named = name(inode, options);
  // Making an empty file again does no harm, but emptying it would.
  if (!named && named.error().code == Code::outcome_unknown && !inode.writing->reservation)
    inode.writing->has_taken_effect({});
  take_entry(inode, WICK_TRY(std::move(named)));
  const bool is_unseen = inode.writing->is_unseen;
  published(inode);
  inode.writing->is_unseen = is_unseen;
  return {};
}

Result<void> Publisher::publish_empty(Inode& inode) {
  Writing& writing = *inode.writing;
  const auto operation = while_lock_holds(client_, inode);
  NameOptions options = options_for(client_.session.loop(), inode);
  options.if_version = 0;
  options.rewrite.reset();
  const Upload nothing = WICK_TRY(Files(client_).draft()->upload());
  const Entry saved = WICK_TRY(past_revocations(
      client_, inodes_, inode, [&] { return committer_.change(inode.target(), nothing, options); }));
  committer_.note_saved(inode.parent->entry.capability, saved);
  writing.go_on_from(saved, inode.entry);
  writing.reservation = nullptr;
  writing.has_been_saved = true;
  if (!writing.only_appended()) writing.record([](Changes& changes) { changes.resize(0, 0); });
  return {};
}

// Otherwise the draft's own earlier save would be taken for another machine's, and be made again.
Result<void> Publisher::resolve_unheard(Inode& inode) {
  Writing& writing = *inode.writing;
  const auto done = writing.unheard ? WICK_TRY(writing.unheard->ask(client_)) : std::nullopt;
  if (!done) return {};
  const std::optional<Entry> current = WICK_TRY(committer_.current(inode.target()));
  writing.has_taken_effect(*done);
  const bool is_current = current && done->has_made(*current) && !writing.is_merged();
  join(inode, is_current ? current->serial : inode.entry.serial);
  writing.has_been_saved = true;
  if (is_current) {
    writing.go_on_from(*current, inode.entry);
  } else if (!writing.replaces()) {
    writing.merge();
    inode.superseded = true;
  }
  return {};
}

void Publisher::stamp(Inode& inode, int64_t now) {
  const Writing& writing = *inode.writing;
  if (inode.time_set || !writing.draft || (inode.entry.version == 0 && !writing.hides_entry)) return;
  inode.entry.modified = inode.entry.changed = now;
  pages_.drop_attributes(inode);
}

void Publisher::stamp_if_late(Inode& inode) {
  const Writing& writing = *inode.writing;
  const int64_t now = committer_.wall_time();
  if (inode.time_set || inode.entry.version != 0 || !writing.draft || writing.close_covered ||
      now < inode.entry.modified + kPromptClose.count())
    return;
  inode.entry.modified = inode.entry.changed = now;
  pages_.drop_attributes(inode);
}

Result<void> Publisher::wait_for_servers(const Inode& inode, Instant deadline) {
  Client hurried = client_;
  hurried.finish_by = deadline;
  const Result<Entry> current = Names(hurried).lookup(inode.target());
  if (!current && is_outage(current.error())) return fail(current.error());
  return {};
}

void Publisher::upload_ahead(Inode& inode) {
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!writing->draft || writing->is_merged()) return;
  // A failure can be ignored here, since publishing the draft meets it again.
  const std::shared_ptr<Draft> draft = writing->draft;
  Result<Upload> upload = draft->upload();
  // The draft may have been moved onto another machine's version meanwhile, whose bytes this upload lacks.
  if (upload && inode.writing == writing && writing->draft == draft && inode.unpublished())
    keep_upload(inode, *std::move(upload));
}

void Publisher::keep_upload(Inode& inode, Upload upload) {
  inode.writing->upload = std::move(upload);
  inode.writing->uploaded_at = client_.session.loop().now();
}

bool Publisher::has_upload(const Inode& inode) const {
  return inode.writing->upload &&
         client_.session.loop().now() < inode.writing->uploaded_at + kUploadStaysGood;
}

Result<void> Publisher::publish_together(std::span<const InodeRef> inodes) {
  const auto is_with_first = [&](const InodeRef& inode) { return inode->parent == inodes.front()->parent; };
  std::vector<Entry> entries = WICK_TRY(past_revocations(client_, inodes_, inodes, [&] {
    return std::ranges::all_of(inodes, is_with_first) ? name_in_one_directory(inodes)
                                                      : name_in_several_directories(inodes);
  }));
  if (entries.size() != inodes.size()) return fail(Code::outcome_unknown, "the reply is malformed");
  for (size_t index = 0; index < inodes.size(); ++index) {
    take_entry(*inodes[index], std::move(entries[index]));
    published(*inodes[index]);
  }
  return {};
}

Result<std::vector<Entry>> Publisher::name_in_one_directory(std::span<const InodeRef> inodes) {
  std::vector<NameChange> changes(inodes.size(), {"", NameChange::SetAttributes{}});
  WICK_TRY(
      parallel_for(client_.session.loop(), inodes.size(), kUploadsAtOnce, [&](size_t index) -> Result<void> {
        changes[index] = WICK_TRY(change_for(*inodes[index]));
        return {};
      }));
  return committer_.change(inodes.front()->parent->entry.capability, changes);
}

Result<std::vector<Entry>> Publisher::name_in_several_directories(std::span<const InodeRef> inodes) {
  std::vector<std::unique_ptr<StagedVersion>> staged(inodes.size());
  WICK_TRY(
      parallel_for(client_.session.loop(), inodes.size(), kUploadsAtOnce, [&](size_t index) -> Result<void> {
        Inode& inode = *inodes[index];
        // Only an upload can be staged. A copy of a saved file shares its chunks.
        if (!inode.is(EntryKind::file))
          return fail(Code::invalid,
                      "the output " + quoted_name(inode.entry.name) + " has been made a symlink");
        if (!inode.writing->draft) {
          const File saved = inode.entry.file();
          inode.writing->draft = Files(client_).draft(&saved);
        }
        const NameChange change = WICK_TRY(change_for(inode));
        staged[index] = std::make_unique<StagedVersion>(client_, inode.target());
        WICK_TRY(staged[index]->save(std::get<Upload>(change.action), change.options));
        return {};
      }));
  return StagedVersion::publish_together(staged);
}

Result<NameChange> Publisher::change_for(Inode& inode) {
  NameChange::Action action = WICK_TRY(action_for(inode));
  return NameChange{inode.entry.name, std::move(action),
                    options_for(client_.session.loop(), inode, inode.writing->closed_as != 0)};
}

// The draft has stood for its name since it was opened, so Linux has no other inode to drop.
void Publisher::committed(Inode& inode, Entry saved) {
  if (inode.writing->reservation) inode.writing->reservation->mark_used();
  take_entry(inode, std::move(saved));
  mark_saved(inode);
}

Result<NameChange::Action> Publisher::action_for(Inode& inode) {
  Writing& writing = *inode.writing;
  if (inode.is(EntryKind::symlink)) return NameChange::Symlink{inode.entry.content};
  if (!writing.draft) return inode.entry.capability;
  if (has_upload(inode)) return *std::exchange(writing.upload, {});
  return WICK_TRY(writing.draft->upload());
}

Result<Entry> Publisher::name(Inode& inode, NameOptions& options) {
  const Writing& writing = *inode.writing;
  NameChange::Action action = WICK_TRY(action_for(inode));
  // What `stat` shows of a closed file must not change any more.
  if (writing.handles > 0 && !(writing.closing && writing.close_covered)) {
    stamp(inode, committer_.wall_time());
    options.modified = inode.entry.modified;
    options.changed = inode.entry.changed;
  }
  return committer_.change(inode.target(), std::move(action), options);
}

Result<void> Publisher::save(Inode& inode) {
  Writing& writing = *inode.writing;
  std::optional<AppendQueues::Turn> turn;
  if (append_queues && writing.is_log && writing.only_appended() && !writing.replaces() &&
      !writing.reservation)
    turn.emplace(client_.session.loop(), *append_queues, Place{inode.parent, inode.entry.name}.key(),
                 [&, target = inode.target()] { return committer_.has_claimed(target); });
  Race race(client_, turn ? &*turn : nullptr);
  std::optional<Entry> current;
  Footing footing = Footing::as_it_is;
  std::optional<RightOfWay> right_of_way;
  const auto attempt = [&] {
    Result<void> saved =
        footing == Footing::replayed ? save_replayed(inode, current, race) : save_whole(inode, race);
    if (right_of_way) right_of_way->end();
    right_of_way.reset();
    return saved;
  };
  const auto rebase = [&]() -> Result<uint64_t> {
    WICK_TRY(resolve_unheard(inode));
    if (race.keeps_losing() && footing == Footing::replayed) right_of_way.emplace(client_, inode.target());
    current = WICK_TRY(committer_.current(inode.target()));
    if (footing_on(current, inode) == Footing::none && !is_version_of(current, inode.entry)) {
      current = WICK_TRY(follow_rename(inode));
      if (!current) return fail(Code::version_conflict, "another machine has moved or removed it");
    }
    footing = footing_on(current, inode);
    if (footing == Footing::none) return changed_elsewhere();
    if (footing == Footing::as_it_is) aim_at(current, inode);
    return version_of(current);
  };
  const bool looks_first = writing.merges() || writing.unheard;
  const auto may_try_again = [&](const Error& error) {
    // With a reservation, `exists` says that another machine has taken the name from this one.
    if (looks_first || !race.is_first_attempt())
      return lost_race(error) && !(writing.reservation && error.code == Code::exists);
    // A version that another machine has appended to is soon reclaimed, and a merge does not need it.
    const bool lacks_base = error.code == Code::not_found && !writing.replaces();
    return (lost_race(error) || lacks_base) && (!writing.replaces() || replaces_only_own_file(inode));
  };
  if (looks_first || (turn && turn->has_waited())) WICK_TRY(rebase());
  return race.run({attempt, may_try_again, [&](const Error&) { return rebase(); }});
}

Result<Entry> Publisher::save_once(Inode& inode, NameOptions& options,
                                   const std::function<Result<Entry>()>& send) {
  Writing& writing = *inode.writing;
  // Only a rewrite has a saver. Any other draft but a log replaces whatever its name has.
  if (!options.rewrite && writing.is_log) options.rewrite = {.new_serial = inode.serial};
  if (!options.rewrite) return send();
  return savers_.save_once(writing.unheard, {inode.parent->entry.capability, inode.entry.size}, options,
                           send);
}

Result<void> Publisher::save_whole(Inode& inode, const Race& race) {
  NameOptions options = options_for(client_.session.loop(), inode, race.yields());
  take_entry(inode, WICK_TRY(save_once(inode, options, [&] { return name(inode, options); })));
  return {};
}

// The draft stays as it is, since Linux's pages and size can follow it only in Linux's turn.
Result<void> Publisher::save_replayed(Inode& inode, const std::optional<Entry>& current, const Race& race) {
  Writing& writing = *inode.writing;
  const Changes& changes = writing.changes();
  const bool was_merged = writing.is_merged();
  writing.merge();
  if (!was_merged)
    writing.same_lines = {.file = {inode.entry.capability, changes.base_size(), inode.entry.content}};
  if (!changes.only_append()) writing.same_lines.reset();
  inode.superseded = true;
  // Readers that were given the unsaved lines have had them where the log has another machine's.
  for (const std::weak_ptr<Inode>& each : inode.split_off) {
    const InodeRef follower = each.lock();
    if (follower && follower->follows && changes.only_append()) follower->emptied = true;
  }
  if (current) join(inode, current->serial);
  if ((current || was_merged) && changes.empty() && !inode.mode_set && !inode.time_set &&
      !writing.reservation)
    return {};

  const std::optional<File> base = current ? std::optional(current->file()) : std::nullopt;
  const std::unique_ptr<Draft> merged = WICK_TRY(changes.replay(client_, current, *writing.draft));
  const Upload upload = WICK_TRY(merged->upload());
  const uint64_t serial = current ? current->serial : Inodes::new_serial(client_.session.loop());
  NameOptions options = {.if_version = version_of(current),
                         .mode = current && !inode.mode_set ? current->mode : inode.entry.mode,
                         .modified = inode.time_set ? std::optional(inode.entry.modified) : std::nullopt,
                         .reservation = writing.reservation.get(),
                         .serial = serial,
                         .interim = true,
                         .outgrows = changes.only_append() ? outgrown(writing, version_of(current)) : 0,
                         .rewrite = Rewrite{.base = current ? current->capability.object : 0,
                                            .new_serial = serial,
                                            .keeps_mode = !inode.mode_set,
                                            .yields = race.yields() && !writing.reservation},
                         .builds_on = true};
  const Entry saved =
      WICK_TRY(save_once(inode, options, [&] { return committer_.change(inode.target(), upload, options); }));
  merged->saved_as(saved.file());
  join(inode, saved.serial);
  writing.settle_at(inode.entry.size);
  if (!note_others_lines(client_, inode, base.value_or(File()), saved.file())) writing.same_lines.reset();
  // A reader at the end then asks for the size, and so waits to be shown the lines.
  pages_.drop_attributes(inode);
  ++client_.session.loop().counter("mount_appends_merged_total");
  return {};
}

void Publisher::take_entry(Inode& inode, Entry saved) {
  Writing& writing = *inode.writing;
  saved.name = inode.entry.name;
  if (saved.mode != inode.entry.mode) pages_.drop_attributes(inode);
  join(inode, saved.serial);
  inode.entry = std::move(saved);
  if (inode.handles > 0) inode.hold = Files(client_).hold(inode.entry.file());
  if (writing.draft) writing.draft->saved_as(inode.entry.file());
  writing.has_saved_bytes = true;
  writing.hold = nullptr;
}

void Publisher::mark_saved(Inode& inode) {
  Writing& writing = *inode.writing;
  Loop& loop = client_.session.loop();
  ++loop.counter("mount_files_published_total");
  if (inode.parent) committer_.note_saved(inode.parent->entry.capability, inode.entry);
  // The servers' time has the change now, even if another machine then sets it back to what it was.
  if (inode.parent && inode.parent->directory->own_time && !for_job_)
    inode.parent->directory->own_time->servers_then = INT64_MIN;
  if (const InodeRef next = writing.continued_by.lock(); next && next->unpublished())
    next->writing->go_on_from(inode.entry, next->entry);
  inode.mode_set = false;
  // Lookups must not give the old number, which may now be another file's.
  if ((writing.handles == 0 || writing.closing) && inode.is_renumbered()) inode.superseded = true;
  writing.was_saved(inode.entry.size);
  on_saved(inode);
}

void Publisher::published(Inode& inode) {
  mark_saved(inode);
  // A job's next step often reads what the last one wrote, and would otherwise wait for the permission then.
  if (for_job_ && inode.is(EntryKind::file)) client_.session.permits().prefetch({&inode.entry.capability, 1});
}

Result<void> Publisher::set_saved_attributes(Inode& inode, NameOptions options) {
  bool is_current = !inode.writing || !inode.writing->is_merged();
  options.if_version = is_current ? inode.entry.version : 0;
  for (int tries = 1; inode.parent; ++tries) {
    const InodeRef parent = inode.parent;
    const Target target = inode.target();
    Result<Entry> changed = committer_.change(target, NameChange::SetAttributes{}, options);
    if (changed && is_current) {
      changed->name = inode.entry.name;
      if (!inode.unpublished()) inode.entry = *changed;
      inode.entry.version = changed->version;
    }
    if (changed) return {};
    if (!lost_race(changed.error()) && changed.error().code != Code::not_found) return fail(changed.error());
    const std::optional<Entry> current = WICK_TRY(committer_.current(target));
    if (!is_version_of(current, inode.entry)) return set_attributes_if_renamed(inode, parent, options);
    if (current->links > 1) return changed_elsewhere();
    if (tries > kMostConditionalTries) return fail(Code::timeout, "other machines kept changing it");
    // A file that is rewritten faster than it can be looked up is changed at whatever version it has.
    const bool at_any_version = tries == kMostConditionalTries && current->serial != 0;
    is_current = is_current && !at_any_version && has_bytes_of(current, inode.entry);
    options.if_version = at_any_version ? std::nullopt : std::optional(current->version);
    options.if_serial = at_any_version ? current->serial : 0;
  }
  return {};
}

// Nothing says where a file or directory has gone, so it is found only if it has stayed in its directory.
Result<std::optional<Entry>> Publisher::find_renamed(const Inode& parent, const Entry& ours) {
  std::string after;
  for (size_t searched = 0; searched < kMostPagesSearched; ++searched) {
    const std::vector<Entry> page =
        WICK_TRY(committer_.list_page(client_, parent.entry.capability, after)).value;
    if (page.empty()) break;
    for (const Entry& entry : page) {
      if (is_version_of(entry, ours) && entry.links <= 1) return entry;
    }
    after = page.back().name;
  }
  return std::nullopt;
}

// Moves the inode to its file's new name, and gives the entry there.
Result<std::optional<Entry>> Publisher::follow_rename(Inode& inode) {
  const InodeRef parent = inode.parent;
  if (!inode.writing->draft || inode.entry.version == 0 || inode.entry.serial == 0) return std::nullopt;
  std::optional<Entry> renamed = WICK_TRY(find_renamed(*parent, inode.entry));
  if (!renamed || inode.parent != parent) return std::nullopt;
  inodes_.move(inode, parent, renamed->name);
  inode.displaced = false;
  return renamed;
}

Result<void> Publisher::set_attributes_if_renamed(const Inode& inode, const InodeRef& parent,
                                                  NameOptions options) {
  const Entry ours = inode.entry;
  // If it has been replaced or removed, this change is treated as having come just before that.
  for (const PastEntry& past : WICK_TRY(Names(client_).history(parent->child(ours.name)))) {
    if (is_version_of(past.entry, ours) && past.entry.version >= ours.version && !past.unfinished) return {};
  }
  const std::optional<Entry> renamed = WICK_TRY(find_renamed(*parent, ours));
  if (!renamed) return fail(Code::version_conflict, "another machine has moved it");
  options.if_version = renamed->version;
  WICK_TRY(committer_.change(parent->child(renamed->name), NameChange::SetAttributes{}, options));
  return {};
}

}  // namespace wick::mount
