// What all the logins of one node share in order to read and write files.
#pragma once

#include <memory>

#include "client/files/chunk_cache.h"
#include "client/files/draft_memory.h"
#include "client/files/fetcher.h"
#include "client/files/group_choice.h"
#include "client/files/holders.h"
#include "client/files/holds.h"
#include "client/files/prefetcher.h"
#include "client/files/read_patterns.h"
#include "client/files/small_stores.h"
#include "wick/session.h"

namespace wick {

class FileCache {
 public:
  // Sends nothing yet. It must be destroyed before the session's kernel, locator and permits.
  static std::shared_ptr<FileCache> create(Session& session);
  explicit FileCache(Session& session);

  files::ChunkCache chunks;
  files::Holders holders;
  files::Hasher hasher;
  files::Couriers couriers;
  files::Fetcher fetcher;
  files::Prefetcher prefetcher;
  files::ReadPatterns patterns;
  files::Holds holds;
  files::SmallStores small_stores;
  files::DraftMemory draft_memory;
  size_t spare_bytes = 0;  // What uploads keep of the chunks that they have sent.
  files::GroupChoice groups;
  // Each draft holds a copy from its upload until it has been saved.
  std::shared_ptr<void> saves_in_progress = std::make_shared<int>();
  // Each job holds a copy while it fetches ahead by a profile, since they share the room for guesses.
  std::shared_ptr<void> profiles_followed = std::make_shared<int>();
  Semaphore spill_slots;  // One for each chunk on its way to the servers.
  Semaphore large_trees;  // Held while a large draft has the hashes of all its chunks.
  Threads errands;        // Calls whose answer nobody waits for.
};

}  // namespace wick
