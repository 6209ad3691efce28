#include "client/files/file_cache.h"

namespace wick {
namespace {

// Enough to keep the link busy while the servers sync, and more for a node that has the memory.
size_t spill_slots_for(size_t draft_bytes) {
  return std::max<size_t>(96, draft_bytes * 3 / 8 / files::kChunkSize);
}

}  // namespace

std::shared_ptr<FileCache> FileCache::create(Session& session) {
  return std::make_shared<FileCache>(session);
}

FileCache::FileCache(Session& session)
    : chunks(session.loop(), session.options().file_cache_bytes),
      holders(session),
      hasher(session.loop()),
      couriers(session),
      fetcher(session, chunks, holders, hasher, couriers),
      prefetcher(session.loop(), chunks, holders, hasher, fetcher),
      holds(session),
      small_stores(session),
      draft_memory(session.loop(), session.options().draft_bytes, session.options().file_cache_bytes),
      spill_slots(session.loop(), spill_slots_for(session.options().draft_bytes)),
      large_trees(session.loop(), 1),
      errands(session.loop()) {}

}  // namespace wick
