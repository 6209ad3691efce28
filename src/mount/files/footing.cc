#include "mount/files/footing.h"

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
  // Appends go to whatever the name has, and a new file is an edit of an empty one.
  if (writing.only_appended() || inode.entry.version == 0) return Footing::replayed;
  return is_version_of(current, inode.entry) && current->serial != 0 ? Footing::replayed : Footing::none;
}

bool is_ahead_of(const std::optional<Entry>& current, const Inode& inode) {
  const Writing& writing = *inode.writing;
  // It will take the name in any case, so only another file goes before it, and only until its close.
  if (writing.takes_name() && (!current || writing.close_covered)) return true;
  if (inode.entry.version != 0 && !is_version_of(current, inode.entry)) return false;
  const Footing footing = footing_on(current, inode);
  // A lookup brings the draft up to date first. One that nobody has written yet has nothing to show.
  return footing == Footing::replayed ? writing.is_log || !writing.changes().empty()
                                      : footing != Footing::none;
}

}  // namespace wick::mount
