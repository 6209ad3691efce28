#include "mount/outputs/idle_databases.h"

#include <fmt/format.h>

#include "client/claims/claimant.h"
#include "mount/files/patience.h"
#include "mount/tree.h"

namespace wick::mount {

Result<DatabaseLocks> keep_databases_idle(Tree& tree, std::span<const InodeRef> held) {
  constexpr FileLock::Owner kOwner = 1;
  DatabaseLocks locks;
  for (const InodeRef& draft : held) {
    const Place place = {draft->parent, draft->entry.name};
    const std::optional<Entry> old = tree.first_looks.first_seen(place);
    if (!has_new_bytes(*draft) || !old || old->kind != EntryKind::file ||
        !tree.first_looks.first_seen({place.parent, place.name + "-journal"}))
      continue;
    // The job's own claimant may still have a grant from its command.
    const Client client = Claimant::for_client({tree.client.session, tree.client.login, tree.client.timeout});
    FileLock& lock = *locks.emplace_back(std::make_unique<FileLock>(
        client, Inodes::serial_of(*place.parent, *old), proto::LockRequest::FCNTL, FileLock::Hooks()));
    const auto try_lock = [&] { return lock.lock(kOwner, {0, LockRange::kEnd, LockMode::shared}, false); };
    if (!WICK_TRY(outlast_outage(tree.loop, try_lock))) continue;
    return fail(
        Code::version_conflict,
        fmt::format("its output {} is being changed elsewhere; run the task again, or leave a database "
                    "that others write undeclared",
                    quoted_name(place.path())));
  }
  return locks;
}

}  // namespace wick::mount
