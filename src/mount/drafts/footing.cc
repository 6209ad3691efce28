#include "mount/drafts/footing.h"

namespace wick::mount {

bool is_version_of(const std::optional<Entry>& entry, const Entry& ours) {
  if (!entry || entry->kind != ours.kind) return false;
  return ours.kind == EntryKind::directory ? entry->capability.same_object(ours.capability)
                                           : entry->serial == ours.serial;
}

bool has_bytes_of(const std::optional<Entry>& entry, const Entry& ours) {
  return ours.version != 0 && is_version_of(entry, ours) && entry->capability.same_object(ours.capability);
}

bool replaces_only_own_file(const Inode& inode) {
  return inode.writing->replaces() && !inode.writing->takes_name() && inode.entry.version != 0;
}

Footing footing_on(const std::optional<Entry>& current, const Inode& inode) {
  const Writing& writing = *inode.writing;
  const bool meets_other_file = current && !is_version_of(current, inode.entry);
  if (writing.replaces() && !(meets_other_file && replaces_only_own_file(inode))) return Footing::as_it_is;
  const bool is_unchanged =
      current ? has_bytes_of(current, inode.entry) && current->links <= 1 : inode.entry.version == 0;
  // A new file may have been named empty for a lock, with no answer.
  const bool is_own_start =
      inode.entry.version == 0 && is_version_of(current, inode.entry) && current->size == 0;
  if (!writing.merges() && (is_unchanged || is_own_start)) return Footing::as_it_is;
  if (!writing.draft || (current && (current->links > 1 || current->kind != EntryKind::file)))
    return Footing::none;
  // A log that has been rotated goes on in its successor, even if it was not opened for appending.
  if (writing.only_appended() || (meets_other_file && writing.interim_version != 0))
    return Footing::by_appends;
  return writing.edits && current && current->serial == inode.serial ? Footing::by_edits : Footing::none;
}

bool is_ahead_of(const std::optional<Entry>& current, const Inode& inode) {
  const Writing& writing = *inode.writing;
  if (current && writing.pending_version && writing.pending_version->is_ours(*current)) return true;
  // It will take the name in any case, so only another file goes before it, and only until its close.
  if (writing.takes_name() && (!current || writing.close_covered)) return true;
  if (inode.entry.version != 0 && !is_version_of(current, inode.entry)) return false;
  const Footing footing = footing_on(current, inode);
  // A lookup has a log merged first.
  return footing == Footing::by_appends ? writing.writers.is_log() : footing != Footing::none;
}

Result<void> add_lines(Draft& draft, Draft& lines, uint64_t from, uint64_t to) {
  constexpr size_t kStep = 1 << 20;
  for (uint64_t offset = from; offset < to; offset += kStep) {
    const Bytes bytes = WICK_TRY(lines.read(offset, std::min<uint64_t>(kStep, to - offset)));
    WICK_TRY(draft.write(draft.size(), bytes.view()));
  }
  return {};
}

Result<std::unique_ptr<Draft>> with_appends(const Client& client, const std::optional<Entry>& base,
                                            Draft& lines, uint64_t from) {
  const std::optional<File> file = base.transform(&Entry::file);
  std::unique_ptr<Draft> merged = Files(client).draft(file ? &*file : nullptr);
  WICK_TRY(add_lines(*merged, lines, from, lines.size()));
  return merged;
}

}  // namespace wick::mount
