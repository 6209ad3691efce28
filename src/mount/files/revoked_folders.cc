#include "mount/files/revoked_folders.h"

#include <ranges>

namespace wick::mount {

bool follow_revocations(const Client& client, const InodeRef& folder) {
  bool changed = false;
  std::vector<InodeRef> chain;
  for (InodeRef each = folder; each->parent; each = each->parent) chain.push_back(each);
  for (const InodeRef& each : chain | std::views::reverse) {
    if (!each->parent) continue;
    const Result<Entry> found = Names(client).lookup(each->target());
    if (found && is_same_folder(each->entry, *found))
      changed |= std::exchange(each->entry.capability, found->capability) != found->capability;
  }
  return changed;
}

}  // namespace wick::mount
