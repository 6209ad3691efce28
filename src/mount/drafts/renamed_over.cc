#include "mount/drafts/renamed_over.h"

#include "mount/drafts/footing.h"
#include "mount/drafts/others_lines.h"

namespace wick::mount {

Result<RenamedOver::Lines> RenamedOver::later_lines(const Client& client,
                                                    const std::optional<Entry>& current) const {
  Lines theirs;
  if (!current || !current->interim || current->links > 1) return theirs;
  const bool is_old_file = entry && is_version_of(current, *entry);
  uint64_t next = is_old_file ? entry->size : 0;
  const auto take_until = [&](uint64_t end) {
    if (end = std::min(end, current->size); next < end) theirs.push_back({next, end});
  };
  for (const Run& own : is_old_file ? own_lines : Lines()) {
    take_until(own.begin);
    next = std::max(next, own.end);
  }
  take_until(current->size);
  if (theirs.empty()) return theirs;
  // A log that has begun since may be a whole file of its own, which must not be joined to the draft.
  if (!is_old_file || entry->size == 0)
    return fail(Code::version_conflict, "another machine has begun a log under its new name");
  return WICK_TRY(starts_with(client, current->file(), entry->file())) ? theirs : Lines();
}

void RenamedOver::start_from(const Client& client, std::optional<Entry> old) {
  hold = old && old->kind == EntryKind::file ? Files(client).hold(old->file()) : nullptr;
  entry = std::move(old);
  own_lines.clear();
}

void RenamedOver::note_own_save(const Client& client, const Entry& saved, std::optional<uint64_t> added) {
  if (!entry || !is_version_of(saved, *entry)) return;
  const uint64_t known_size = own_lines.empty() ? entry->size : own_lines.back().end;
  if (!added || saved.size < known_size + *added) return start_from(client, saved);
  if (own_lines.empty() || saved.size > known_size + *added) own_lines.push_back({saved.size - *added});
  own_lines.back().end = saved.size;
}

}  // namespace wick::mount
