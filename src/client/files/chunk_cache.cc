#include "client/files/chunk_cache.h"

#include <bit>

namespace wick::files {
namespace {

// The memory that each chunk costs beyond its bytes: the list node, the table's node and the buffer's header.
constexpr size_t kOverhead = 320;
// A chunk that came in a reply shares its buffer with the reply's header.
constexpr size_t kReplyHeader = 64;
// A slice of a larger buffer is usually read once, straight away. One that is read after this long is copied,
// or it would keep its whole buffer in the cache.
constexpr Duration kSliceLife = 1s;

// The memory that the allocator really uses. It has four sizes between one power of two and the next, and a
// whole chunk with its header is just over one of them.
size_t memory_for(const Bytes& bytes) {
  const size_t asked = bytes.size() + kReplyHeader;
  const size_t step = std::bit_floor(asked) / 4;
  return (asked + step - 1) / step * step + kOverhead;
}

}  // namespace

struct ChunkCache::SharedBuffer {
  SharedBuffer(ChunkCache& cache, size_t memory) : cache(cache), memory(memory) { cache.used_ += memory; }
  ~SharedBuffer() { cache.used_ -= memory; }

  ChunkCache& cache;
  size_t memory;
  Instant arrived = cache.loop_.now();
};

size_t ChunkCache::Entry::memory() const { return slice_of ? kOverhead : memory_for(bytes); }

struct ChunkCache::Flight {
  Flight(ChunkCache& cache, const ChunkKey& key, Duration timeout)
      : cache(cache), key(key), timeout(timeout), landed(cache.loop_) {
    cache.flights_[key] = this;
  }
  ~Flight() {
    const auto found = cache.flights_.find(key);
    if (found != cache.flights_.end() && found->second == this) cache.flights_.erase(found);
    landed.notify_all();
  }

  ChunkCache& cache;
  ChunkKey key;
  Duration timeout;
  Signal landed;
};

size_t ChunkKey::Hasher::operator()(const ChunkKey& key) const noexcept {
  return FirstWord()(key.root) + key.object * 0x9e3779b97f4a7c15 + key.position.index * 4 +
         key.position.level;
}

ChunkCache::ChunkCache(Loop& loop, size_t capacity)
    : loop_(loop), gauge_(loop.counter("file_cache_bytes")), capacity_(capacity) {}

std::optional<Bytes> ChunkCache::find(const ChunkKey& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return std::nullopt;
  if (const Entry& entry = *found->second;
      entry.slice_of && loop_.now() > entry.slice_of->arrived + kSliceLife) {
    Bytes copy{std::string(entry.bytes.view())};
    put(key, copy);
    return copy;
  }
  order_.splice(order_.begin(), order_, found->second);
  return found->second->bytes;
}

std::optional<Bytes> ChunkCache::await(const ChunkKey& key, Instant deadline) {
  while (true) {
    if (auto bytes = find(key)) return bytes;
    const auto flight = flights_.find(key);
    if (flight == flights_.end() || deadline <= loop_.now()) return std::nullopt;
    flight->second->landed.wait(deadline);
  }
}

ChunkCache::Claim ChunkCache::claim(const ChunkKey& key, Duration timeout) {
  planned_.erase(key);
  return std::make_shared<Flight>(*this, key, timeout);
}

void ChunkCache::outwait_claim(const ChunkKey& key, Duration timeout, Instant deadline) {
  const auto flight = flights_.find(key);
  if (flight != flights_.end() && flight->second->timeout <= timeout) flight->second->landed.wait(deadline);
}

std::shared_ptr<ChunkCache::SharedBuffer> ChunkCache::share(const Bytes& buffer) {
  return std::make_shared<SharedBuffer>(*this, memory_for(buffer));
}

void ChunkCache::put(const ChunkKey& key, Bytes bytes, std::shared_ptr<SharedBuffer> slice_of) {
  take(key);
  used_ += order_.emplace_front(key, std::move(bytes), std::move(slice_of)).memory();
  kept_[key] = order_.begin();
  set_capacity(capacity_);
}

void ChunkCache::set_capacity(size_t capacity) {
  capacity_ = capacity;
  while (used_ > capacity_ && !order_.empty()) take(ChunkKey(order_.back().key));
  gauge_ = static_cast<int64_t>(used_);
}

std::optional<Bytes> ChunkCache::take(const ChunkKey& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return std::nullopt;
  used_ -= found->second->memory();
  Bytes bytes = std::move(found->second->bytes);
  order_.erase(found->second);
  kept_.erase(found);
  gauge_ = static_cast<int64_t>(used_);
  return bytes;
}

}  // namespace wick::files
