#include "client/files/chunk_cache.h"

#include <bit>

#include "client/files/extent.h"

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

size_t ChunkCache::Entry::memory() const {
  size_t sum = slice_of ? kOverhead : memory_for(bytes);
  for (const auto& [offset, piece] : pieces) sum += memory_for(piece);
  return sum;
}

struct ChunkCache::Flight {
  Flight(ChunkCache& cache, const ChunkKey& key, Duration timeout, Leaves leaves)
      : cache(cache), key(key), timeout(timeout), leaves(leaves), landed(cache.loop_) {
    cache.flights_.emplace(key, this);
  }
  ~Flight() {
    auto listed = cache.flights_.equal_range(key).first;
    while (listed->second != this) ++listed;
    cache.flights_.erase(listed);
    landed.notify_all();
  }

  ChunkCache& cache;
  ChunkKey key;
  Duration timeout;
  Leaves leaves;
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
  if (found == kept_.end() || !found->second->pieces.empty()) return std::nullopt;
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
    Flight* flight = flight_of(key, kAllLeaves);
    if (flight == nullptr || deadline <= loop_.now()) return std::nullopt;
    flight->landed.wait(deadline);
  }
}

std::optional<Bytes> ChunkCache::find_part(const ChunkKey& key, size_t offset, size_t size) {
  const auto found = kept_.find(key);
  if (found == kept_.end() || (leaves_of(offset, size) & ~found->second->leaves) != 0) return std::nullopt;
  if (const auto whole = find(key)) return whole->slice(offset, size);
  order_.splice(order_.begin(), order_, found->second);
  std::string joined;
  for (const auto& [start, piece] : found->second->pieces) {
    if (start > offset + joined.size()) break;
    Bytes next = piece.slice(offset + joined.size() - start, size - joined.size());
    if (next.size() == size) return next;
    joined += next.view();
  }
  return Bytes(std::move(joined));
}

std::optional<Bytes> ChunkCache::await_part(const ChunkKey& key, size_t offset, size_t size,
                                            Instant deadline) {
  while (true) {
    if (auto bytes = find_part(key, offset, size)) return bytes;
    Flight* flight = flight_of(key, leaves_of(offset, size) & ~held(key));
    if (flight == nullptr || deadline <= loop_.now()) return std::nullopt;
    flight->landed.wait(deadline);
  }
}

Leaves ChunkCache::held(const ChunkKey& key) const {
  const auto found = kept_.find(key);
  return found == kept_.end() ? 0 : found->second->leaves;
}

Leaves ChunkCache::expected(const ChunkKey& key) const {
  Leaves leaves = 0;
  for (auto [each, end] = flights_.equal_range(key); each != end; ++each) leaves |= each->second->leaves;
  return leaves;
}

ChunkCache::Flight* ChunkCache::flight_of(const ChunkKey& key, Leaves leaves) const {
  for (auto [each, end] = flights_.equal_range(key); each != end; ++each) {
    if ((each->second->leaves & leaves) != 0) return each->second;
  }
  return nullptr;
}

ChunkCache::Claim ChunkCache::claim(const ChunkKey& key, Duration timeout, Leaves leaves) {
  if (leaves == Extent{0, key.file_size}.leaves_in(key.position.index) || leaves == kAllLeaves)
    planned_.erase(key);
  return std::make_shared<Flight>(*this, key, timeout, leaves);
}

void ChunkCache::outwait_claim(const ChunkKey& key, Duration timeout, Instant deadline, Leaves leaves) {
  Flight* flight = flight_of(key, leaves & ~held(key));
  if (flight != nullptr && flight->timeout <= timeout) flight->landed.wait(deadline);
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

void ChunkCache::put_part(const ChunkKey& key, size_t offset, Bytes bytes) {
  const Leaves leaves = leaves_of(offset, bytes.size());
  if ((leaves & ~held(key)) == 0) return;
  const auto [found, is_new] = kept_.try_emplace(key);
  if (is_new) {
    found->second = order_.insert(order_.begin(), {key, {}, nullptr, {}, 0});
  } else {
    used_ -= found->second->memory();
    order_.splice(order_.begin(), order_, found->second);
  }
  Entry& entry = *found->second;
  entry.pieces[offset] = std::move(bytes);
  entry.leaves |= leaves;
  used_ += entry.memory();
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
