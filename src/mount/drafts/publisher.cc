#include "mount/drafts/publisher.h"

#include "client/claims/claimant.h"
#include "client/leases/permits.h"
#include "protocol/retry.h"

namespace wick::mount {
namespace {

constexpr size_t kCopyStep = 1 << 20;
constexpr size_t kUploadsAtOnce = 16;
// The servers refuse receipts that are much older than this.
constexpr Duration kUploadStaysGood = 10s;
constexpr Duration kPatienceAfterClose = 1h;
constexpr Duration kRetryPause = 100ms;

bool lost_race(const Error& error) {
  return error.code == Code::version_conflict || error.code == Code::exists;
}

bool same_file(const std::optional<Entry>& current, const Entry& ours) {
  return current && ours.version != 0 && current->kind == ours.kind && current->serial == ours.serial &&
         current->capability.same_object(ours.capability);
}

std::unexpected<Error> changed_elsewhere() {
  return fail(Code::version_conflict, "another machine changed it while it was being edited here");
}

NameOptions options_for(const Inode& inode) {
  const Writing& writing = *inode.writing;
  NameOptions options = {.mode = inode.entry.mode,
                         .modified = inode.entry.modified,
                         .reservation = writing.reservation.get(),
                         .serial = inode.serial,
                         .links = inode.entry.links,
                         .changed = inode.entry.changed,
                         .outgrows = writing.interim_version};
  if (!writing.replaces() || writing.reservation) options.if_version = inode.entry.version;
  return options;
}

Claimant::Operation while_lock_holds(const Client& client, const Inode& inode) {
  return {*client.claimant, [writing = inode.writing] { return writing->lost_lock.has_value(); }};
}

// For a save of this draft that took effect without the mount hearing of it.
void build_on(Inode& inode, const Entry& saved) {
  inode.entry.version = saved.version;
  inode.entry.capability = saved.capability;
  inode.entry.content = saved.content;
  inode.writing->appended_from = saved.size;
  inode.writing->reservation = nullptr;
}

}  // namespace

Result<void> Publisher::publish(Inode& inode) {
  WICK_CHECK(inode.writing && !inode.writing->is(DraftState::queued));
  return publish_queued(inode);
}

Result<void> Publisher::publish_queued(Inode& inode) {
  WICK_CHECK(inode.unpublished() && inode.parent);
  const auto operation = while_lock_holds(client_, inode);
  WICK_TRY(resolve_doubt(inode));
  // An older pending version must not be named after this one.
  if (!inode.writing->is(DraftState::pending)) WICK_TRY(withdraw_pending(inode));
  NameOptions options = options_for(inode);
  options.interim = inode.writing->writers.is_log();
  if (Result<void> saved = save(inode, options); !saved) {
    if (saved.error().code == Code::outcome_unknown) inode.writing->in_doubt = inode.entry;
    return saved;
  }
  published(inode);
  return {};
}

Result<void> Publisher::publish_as_new(Inode& inode) {
  NameOptions options = options_for(inode);
  options.if_version = 0;
  take_entry(inode, WICK_TRY(name(inode, options)));
  published(inode);
  return {};
}

// Finds out whether a save with an unknown outcome took effect. Otherwise a log's own earlier save would be
// taken for another machine's, and its lines added again.
Result<void> Publisher::resolve_doubt(Inode& inode) {
  Writing& writing = *inode.writing;
  if (!writing.in_doubt) return {};
  const std::optional<Entry> current = WICK_TRY(committer_.current(inode.target()));
  const Entry sent = *std::exchange(writing.in_doubt, {});
  if (current && current->serial == inode.serial && current->size == sent.size &&
      current->modified == sent.modified) {
    build_on(inode, *current);
    writing.interim_version = current->version;
  }
  return {};
}

// The servers name a pending version when this mount is silent, although its file may still be open.
Result<void> Publisher::notice_naming(Inode& inode) {
  if (const auto named = WICK_TRY(inode.writing->pending_version->named_by_servers()))
    build_on(inode, *named);
  return {};
}

Result<void> Publisher::withdraw_pending(Inode& inode) {
  Writing& writing = *inode.writing;
  if (!writing.pending_version) return {};
  if (writing.is(DraftState::pending)) writing.become(DraftState::changed);
  WICK_TRY(writing.pending_version->withdraw());
  WICK_TRY(notice_naming(inode));
  writing.pending_version = nullptr;
  return {};
}

Result<void> Publisher::save_as_pending(Inode& inode, std::function<void()> on_recall) {
  Writing& writing = *inode.writing;
  WICK_CHECK(writing.is(DraftState::changed) && writing.draft && inode.parent);
  const auto operation = while_lock_holds(client_, inode);
  if (!writing.pending_version)
    writing.pending_version = committer_.pending_version(inode.target(), std::move(on_recall));
  WICK_TRY(notice_naming(inode));
  NameOptions options = options_for(inode);
  const Upload upload = WICK_TRY(writing.draft->upload());
  Result<File> saved = writing.pending_version->save(upload, options);
  for (const Instant deadline = client_.deadline();
       !saved && lost_race(saved.error()) && !writing.reservation;) {
    const std::optional<Entry> current = WICK_TRY(committer_.current(inode.target()));
    // Appends can only be merged by naming the result, and they do no harm to a reader who sees them early.
    if (writing.only_appended() || writing.edits) return publish(inode);
    if (!same_file(current, inode.entry)) return changed_elsewhere();
    if (client_.session.loop().now() > deadline)
      return fail(Code::timeout, "other machines kept changing it");
    options.if_version = current->version;  // Only its mode or time was changed.
    saved = writing.pending_version->save(WICK_TRY(writing.draft->upload()), options);
  }
  writing.draft->saved_as(WICK_TRY(std::move(saved)));
  writing.become(DraftState::pending);
  return {};
}

void Publisher::upload_ahead(Inode& inode) {
  const std::shared_ptr<Writing> writing = inode.writing;
  if (!writing->draft || writing->origin == Origin::merged) return;
  // A failure can be ignored here, since publishing the draft meets it again.
  Result<Upload> upload = std::shared_ptr(writing->draft)->upload();
  if (upload && inode.writing == writing && inode.unpublished()) keep_upload(inode, *std::move(upload));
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
  std::vector<Entry> entries =
      WICK_TRY(std::ranges::all_of(inodes, is_with_first) ? name_in_one_directory(inodes)
                                                          : name_in_several_directories(inodes));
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
  std::vector<std::unique_ptr<PendingVersion>> staged(inodes.size());
  WICK_TRY(
      parallel_for(client_.session.loop(), inodes.size(), kUploadsAtOnce, [&](size_t index) -> Result<void> {
        Inode& inode = *inodes[index];
        // Only an upload can be staged. A copy of a saved file shares its chunks.
        if (!inode.writing->draft) {
          const File saved = inode.entry.file();
          inode.writing->draft = Files(client_).draft(&saved);
        }
        const NameChange change = WICK_TRY(change_for(inode));
        staged[index] = std::make_unique<PendingVersion>(client_, inode.target());
        WICK_TRY(staged[index]->save(std::get<Upload>(change.action), change.options));
        return {};
      }));
  return PendingVersion::publish_together(staged);
}

Result<NameChange> Publisher::change_for(Inode& inode) {
  NameChange::Action action = WICK_TRY(action_for(inode));
  NameChange change{inode.entry.name, std::move(action), options_for(inode)};
  change.options.interim = inode.writing->was_log;
  return change;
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

Result<Entry> Publisher::name(Inode& inode, const NameOptions& options) {
  Writing& writing = *inode.writing;
  if (writing.is(DraftState::pending)) {
    Loop& loop = client_.session.loop();
    // The program's close has succeeded already, so an outage must not undo it. A job fails instead, and says
    // why.
    Instant give_up = kNever;
    const auto is_worth_waiting = [&](const Error& error) {
      give_up = std::min(give_up, loop.now() + (for_job_ ? 0s : kPatienceAfterClose));
      return writing.closing && is_outage(error) && loop.now() < give_up;
    };
    const auto publish = [&] {
      return committer_.publish(*writing.pending_version, inode.target(), options);
    };
    Result<Entry> named = retry({loop, kRetryPause}, publish, is_worth_waiting);
    return named;
  }
  return committer_.change(inode.target(), WICK_TRY(action_for(inode)), options);
}

Result<void> Publisher::save(Inode& inode, NameOptions options) {
  Writing& writing = *inode.writing;
  Loop& loop = client_.session.loop();
  const Instant deadline = client_.deadline();
  for (Backoff backoff(loop, 1ms, 200ms);;) {
    const bool merges = writing.origin == Origin::merged && !writing.replaces();
    if (!merges) {
      Result<Entry> saved = name(inode, options);
      if (saved) {
        writing.interim_version = options.interim ? saved->version : 0;
        take_entry(inode, *std::move(saved));
        return {};
      }
      if (!lost_race(saved.error()) || writing.replaces() || writing.reservation)
        return fail(std::move(saved).error());
    }

    // The pending version is withdrawn first. Others who ask about it wait for this call, and the lookup
    // below may have to wait for them.
    writing.withdraw_pending();
    const std::optional<Entry> current = WICK_TRY(committer_.current(inode.target()));
    if (current && current->links > 1) return changed_elsewhere();
    if (!merges && same_file(current, inode.entry)) {
      options.if_version = current->version;  // Only its mode or time was changed.
    } else if (writing.only_appended() && writing.draft && (!current || current->kind == EntryKind::file)) {
      Result<void> merged = save_appends(inode, current, options);
      if (merged || !lost_race(merged.error())) return merged;
    } else if (writing.edits && writing.draft && current && current->serial == inode.serial) {
      WICK_TRY(move_edits_onto(inode, *current));
      options.if_version = current->version;
    } else {
      return changed_elsewhere();
    }
    if (loop.now() > deadline) return fail(Code::timeout, "other machines kept changing it");
    // The pause is random over its whole range, so that racing writers do not collide again.
    loop.sleep_for(Duration(loop.random_below(backoff.next().count())));
  }
}

Result<void> Publisher::save_appends(Inode& inode, const std::optional<Entry>& current,
                                     const NameOptions& wanted) {
  Writing& writing = *inode.writing;
  writing.let_go_of_name();
  writing.origin = Origin::merged;
  inode.superseded = true;
  if (current && writing.appended_from == inode.entry.size) return {};

  const std::optional<File> base = current ? std::optional(current->file()) : std::nullopt;
  const std::unique_ptr<Draft> merged = Files(client_).draft(base ? &*base : nullptr);
  for (uint64_t offset = writing.appended_from; offset < inode.entry.size; offset += kCopyStep) {
    const Bytes bytes = WICK_TRY(writing.draft->read(offset, kCopyStep));
    WICK_TRY(merged->write(merged->size(), bytes.view()));
  }
  NameOptions options = {.if_version = current ? current->version : 0,
                         .mode = current ? current->mode : inode.entry.mode,
                         .interim = wanted.interim,
                         .outgrows = current ? current->version : 0};
  if (current) options.serial = current->serial;
  merged->saved_as(WICK_TRY(committer_.change(inode.target(), WICK_TRY(merged->upload()), options)).file());
  ++client_.session.loop().counter("mount_appends_merged_total");
  return {};
}

// Copies the ranges that were written here onto the current version, so that machines which locked different
// parts of a file each keep what they wrote.
Result<void> Publisher::move_edits_onto(Inode& inode, const Entry& current) {
  Writing& writing = *inode.writing;
  const File base = current.file();
  std::shared_ptr<Draft> merged = Files(client_).draft(&base);
  for (const proto::LockRange& edit : writing.edits->wire()) {
    for (uint64_t offset = edit.start(); offset < edit.end(); offset += kCopyStep) {
      const Bytes bytes =
          WICK_TRY(writing.draft->read(offset, std::min<uint64_t>(kCopyStep, edit.end() - offset)));
      WICK_TRY(merged->write(offset, bytes.view()));
    }
  }
  writing.upload.reset();
  writing.draft = std::move(merged);
  inode.entry.size = writing.draft->size();
  inode.has_stale_pages = true;
  return {};
}

void Publisher::take_entry(Inode& inode, Entry saved) {
  Writing& writing = *inode.writing;
  saved.name = inode.entry.name;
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
  if (const InodeRef next = writing.continued_by.lock(); next && next->unpublished())
    next->writing->go_on_from(inode.entry, next->entry);
  writing.hides_entry = false;
  if (writing.origin != Origin::merged) writing.origin = Origin::appended;
  writing.reservation = nullptr;
  writing.pending_version = nullptr;
  writing.appended_from = inode.entry.size;
  if (writing.edits) writing.edits.emplace();
  writing.become(DraftState::saved);
  inode.uncached_until = loop.now() + kUncachedAfterChange;
}

void Publisher::published(Inode& inode) {
  mark_saved(inode);
  // A job's next step often reads what the last one wrote, and would otherwise wait for the permission then.
  if (for_job_ && inode.is(EntryKind::file)) client_.session.permits().prefetch({&inode.entry.capability, 1});
  if (const InodeRef parent = inode.parent) kernel_cache_.drop(*parent, std::string(inode.entry.name));
}

Result<void> Publisher::set_saved_attributes(Inode& inode, NameOptions options) {
  options.if_version = inode.entry.version;
  for (const Instant deadline = client_.deadline(); client_.session.loop().now() < deadline;) {
    if (!inode.parent) return {};
    const Target target = inode.target();
    Result<Entry> changed = committer_.change(target, NameChange::SetAttributes{}, options);
    if (changed) {
      changed->name = inode.entry.name;
      inode.entry = *std::move(changed);
      return {};
    }
    if (!lost_race(changed.error()) && changed.error().code != Code::not_found) return fail(changed.error());
    // If the file has been replaced or removed, this change is treated as having come just before that.
    const std::optional<Entry> current = WICK_TRY(committer_.current(target));
    if (!same_file(current, inode.entry)) return {};
    if (current->links > 1) return changed_elsewhere();
    options.if_version = current->version;
  }
  return fail(Code::timeout, "other machines kept changing it");
}

}  // namespace wick::mount
