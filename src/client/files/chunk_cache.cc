#include "client/files/chunk_cache.h"

#include <bit>

namespace wick::files {
namespace {

// The list node, the table's node and the buffer's header.
constexpr size_t kOverhead = 320;
// A chunk that came in a reply shares its buffer with the reply's header.
constexpr size_t kReplyHeader = 64;

// The allocator has four sizes between one power of two and the next, and a whole chunk just misses one.
size_t memory_for(const Bytes& bytes) {
  const size_t asked = bytes.size() + kReplyHeader;
  const size_t step = std::bit_floor(asked) / 4;
  return (asked + step - 1) / step * step + kOverhead;
}

}  // namespace

struct ChunkCache::Flight {
  Flight(ChunkCache& cache, const ChunkKey& key, Instant overdue)
      : cache(cache), key(key), overdue(overdue), landed(cache.loop_) {
    cache.flights_[key] = this;
  }
  ~Flight() {
    const auto found = cache.flights_.find(key);
    if (found != cache.flights_.end() && found->second == this) cache.flights_.erase(found);
    landed.notify_all();
  }

  ChunkCache& cache;
  ChunkKey key;
  Instant overdue;
  Signal landed;
};

size_t ChunkCache::KeyHash::operator()(const ChunkKey& key) const noexcept {
  return FirstWord()(key.root) + key.object * 0x9e3779b97f4a7c15 + key.position.index * 4 +
         key.position.level;
}

ChunkCache::ChunkCache(Loop& loop, size_t capacity) : loop_(loop), capacity_(capacity) {}

std::optional<Bytes> ChunkCache::find(const ChunkKey& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return std::nullopt;
  order_.splice(order_.begin(), order_, found->second);
  return found->second->second;
}

std::optional<Bytes> ChunkCache::await(const ChunkKey& key, Instant deadline) {
  while (true) {
    if (auto bytes = find(key)) return bytes;
    const auto flight = flights_.find(key);
    if (flight == flights_.end()) return std::nullopt;
    const Instant until = std::min(deadline, flight->second->overdue);
    if (until <= loop_.now()) return std::nullopt;
    flight->second->landed.wait(until);
  }
}

ChunkCache::Claim ChunkCache::claim(const ChunkKey& key, Instant overdue) {
  return std::make_shared<Flight>(*this, key, overdue);
}

void ChunkCache::put(const ChunkKey& key, Bytes bytes) {
  take(key);
  used_ += memory_for(bytes);
  order_.emplace_front(key, std::move(bytes));
  kept_[key] = order_.begin();
  while (used_ > capacity_) take(ChunkKey(order_.back().first));
  loop_.counter("file_cache_bytes") = static_cast<int64_t>(used_);
}

std::optional<Bytes> ChunkCache::take(const ChunkKey& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return std::nullopt;
  Bytes bytes = std::move(found->second->second);
  used_ -= memory_for(bytes);
  order_.erase(found->second);
  kept_.erase(found);
  return bytes;
}

}  // namespace wick::files
