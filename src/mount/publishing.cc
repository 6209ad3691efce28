// Saves a draft under its name, without silently undoing what another machine has done to that name.
#include "mount/drafts.h"

namespace wick::mount {
namespace {

constexpr size_t kCopyStep = 1 << 20;

bool lost_race(const Error& error) {
  return error.code == Code::version_conflict || error.code == Code::exists;
}

bool same_file(const std::optional<Entry>& current, const Entry& ours) {
  return current && ours.version != 0 && current->kind == ours.kind && current->serial == ours.serial &&
         current->capability.same_object(ours.capability);
}

}  // namespace

Result<void> Drafts::publish(Inode& inode) {
  Writing& writing = *inode.writing;
  if (writing.failure) return fail(*writing.failure);
  if (!writing.dirty || !inode.parent) return {};
  if (abandoned_) return fail(discard(inode, {Code::io, "the job was stopped"}));
  writing.writers.check_mappers();
  if (writing.writers.unfinished()) return fail(discard(inode, {Code::io, "its writer was killed"}));
  if (writing.writers.mapper_lost()) {
    return fail(discard(
        inode,
        {Code::io,
         "its writer could not be traced, and ended with it mapped; have it call munmap before close"}));
  }
  if (auto saved = save(inode); !saved) return fail(discard(inode, std::move(saved).error()));

  Loop& loop = client_.session.loop();
  ++loop.counter("mount_files_published_total");
  writing.dirty = false;
  writing.hides_entry = false;
  writing.reservation = nullptr;
  if (writing.appended_from) writing.appended_from = inode.entry.size;
  inode.uncached_until = loop.now() + kUncachedAfterChange;
  if (const InodeRef parent = inode.parent) kernel_cache_.drop(*parent, std::string(inode.entry.name));
  return {};
}

Result<void> Drafts::save(Inode& inode) {
  Writing& writing = *inode.writing;
  NameOptions options = {.mode = inode.entry.mode, .modified = inode.entry.modified};
  options.serial = inode.number;
  options.reservation = writing.reservation.get();
  const bool replaces = writing.started_afresh || writing.hides_entry;
  if (!replaces || writing.reservation) options.if_version = inode.entry.version;

  const Instant deadline = client_.deadline();
  for (Duration pause = 1ms;; pause = std::min<Duration>(2 * pause, 200ms)) {
    if (!writing.merged || replaces) {
      const Upload upload = WICK_TRY(writing.draft->upload());
      if (abandoned_ || !inode.parent) return fail(Code::io, "it was given up");
      Result<Entry> saved = Names(client_).save(inode.target(), upload, options);
      if (saved) {
        saved->name = inode.entry.name;
        inode.entry = *std::move(saved);
        inode.hold = Files(client_).hold(inode.entry.file());
        writing.draft->saved_as(inode.entry.file());
        return {};
      }
      if (!lost_race(saved.error()) || replaces || writing.reservation) return fail(std::move(saved).error());
    }

    const std::optional<Entry> current = WICK_TRY(current_entry(inode));
    if (!writing.merged && same_file(current, inode.entry)) {
      options.if_version = current->version;  // Only its mode or time was changed.
    } else if (writing.appended_from && (!current || current->kind == EntryKind::file)) {
      Result<void> merged = save_appends(inode, current);
      if (merged || !lost_race(merged.error())) return merged;
    } else {
      return fail(Code::version_conflict, "another machine changed it while it was being edited here");
    }
    Loop& loop = client_.session.loop();
    if (loop.now() > deadline) return fail(Code::timeout, "other machines kept changing it");
    loop.sleep_for(Duration(loop.random_below(pause.count())));
  }
}

Result<void> Drafts::save_appends(Inode& inode, const std::optional<Entry>& current) {
  Writing& writing = *inode.writing;
  writing.merged = true;
  inode.superseded = true;
  if (current && *writing.appended_from == inode.entry.size) return {};

  const std::optional<File> base = current ? std::optional(current->file()) : std::nullopt;
  const std::unique_ptr<Draft> merged = Files(client_).draft(base ? &*base : nullptr);
  for (uint64_t offset = *writing.appended_from; offset < inode.entry.size; offset += kCopyStep) {
    const Bytes bytes = WICK_TRY(writing.draft->read(offset, kCopyStep));
    WICK_TRY(merged->write(merged->size(), bytes.view()));
  }
  NameOptions options = {.if_version = current ? current->version : 0,
                         .mode = current ? current->mode : inode.entry.mode};
  if (current) options.serial = current->serial;
  const Upload upload = WICK_TRY(merged->upload());
  if (abandoned_ || !inode.parent) return fail(Code::io, "it was given up");
  merged->saved_as(WICK_TRY(Names(client_).save(inode.target(), upload, options)).file());
  ++client_.session.loop().counter("mount_appends_merged_total");
  return {};
}

Result<std::optional<Entry>> Drafts::current_entry(const Inode& inode) {
  if (!inode.parent) return std::nullopt;
  Result<Entry> entry = Names(client_).lookup(inode.target());
  if (!entry && entry.error().code == Code::not_found) return std::nullopt;
  return WICK_TRY(std::move(entry));
}

Result<void> Drafts::set_saved_attributes(Inode& inode, NameOptions options) {
  options.if_version = inode.entry.version;
  for (const Instant deadline = client_.deadline(); client_.session.loop().now() < deadline;) {
    if (!inode.parent) return {};
    Result<Entry> changed = Names(client_).set_attributes(inode.target(), options);
    if (changed) {
      changed->name = inode.entry.name;
      inode.entry = *std::move(changed);
      return {};
    }
    if (!lost_race(changed.error()) && changed.error().code != Code::not_found) return fail(changed.error());
    // If it has been replaced or removed, this change counts as having come just before that.
    const std::optional<Entry> current = WICK_TRY(current_entry(inode));
    if (!same_file(current, inode.entry)) return {};
    options.if_version = current->version;
  }
  return fail(Code::timeout, "other machines kept changing it");
}

}  // namespace wick::mount
