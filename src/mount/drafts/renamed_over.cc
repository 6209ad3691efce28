#include "mount/drafts/renamed_over.h"

#include "mount/drafts/footing.h"
#include "mount/drafts/others_lines.h"

namespace wick::mount {

Result<std::optional<uint64_t>> RenamedOver::later_lines(const Client& client,
                                                         const std::optional<Entry>& current) const {
  if (has_own_lines || !current || !current->interim || current->links > 1) return std::nullopt;
  const uint64_t from = entry && is_version_of(current, *entry) ? entry->size : 0;
  if (current->size <= from) return std::nullopt;
  // A log that has begun since may be a whole file of its own, which must not be joined to the draft.
  if (from == 0) return fail(Code::version_conflict, "another machine has begun a log under its new name");
  if (!WICK_TRY(starts_with(client, current->file(), entry->file()))) return std::nullopt;
  return from;
}

}  // namespace wick::mount
