// What the jobs of one processor share, beyond the session's own caches.
#pragma once

#include <memory>

#include "mount/files/append_queues.h"
#include "mount/names/servers_clock.h"
#include "mount/prefetch/profile_store.h"
#include "mount/prefetch/shared_indexes.h"

namespace wick::mount {

struct JobCaches {
  JobCaches(Session& session, int index_folder, const Capability& pool_pass)
      : indexes(session, index_folder), profiles(session, pool_pass) {}

  SharedIndexes indexes;
  ProfileStore profiles;
  std::shared_ptr<ServersClock> clock = std::make_shared<ServersClock>();
  std::shared_ptr<AppendQueues> append_queues = std::make_shared<AppendQueues>();
};

}  // namespace wick::mount
