#include "mount/drafts/unheard_appends.h"

#include <algorithm>

namespace wick::mount {
namespace {

constexpr uint64_t kCompareStep = 1 << 20;

}  // namespace

bool UnheardAppends::may_arrive(const std::optional<Entry>& current) const {
  return base ? current && current->capability.same_object(base->capability) : !current;
}

Result<uint64_t> UnheardAppends::added_through(const Client& client, const std::optional<Entry>& current,
                                               Draft& draft) const {
  const uint64_t start = base ? base->size : 0;
  if (!current || current->serial != serial || current->size < start) {
    // Another machine made the log first.
    if (!base) return from;
    return fail(Code::io, "it was replaced while the outcome of a save was unknown");
  }
  uint64_t through = from;
  for (const uint64_t end : ends) {
    if (end - from > current->size - start) break;
    for (uint64_t offset = through; offset < end; offset += kCompareStep) {
      const uint64_t size = std::min(kCompareStep, end - offset);
      const Bytes theirs = WICK_TRY(Files(client).read(current->file(), start + offset - from, size));
      if (WICK_TRY(draft.read(offset, size)).view() != theirs.view()) return through;
    }
    through = end;
  }
  return through;
}

}  // namespace wick::mount
