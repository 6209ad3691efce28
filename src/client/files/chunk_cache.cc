#include "client/files/chunk_cache.h"

#include <bit>
#include <ranges>

namespace wick::files {
namespace {

// The memory that each piece costs beyond its bytes: the table's node and the buffer's header.
constexpr size_t kOverhead = 320;
// A chunk that came in a reply shares its buffer with the reply's header.
constexpr size_t kReplyHeader = 64;
// A slice of a larger buffer is usually read once, straight away. One that is read after this long is copied,
// or it would keep its whole buffer in the cache.
constexpr Duration kSliceLife = 1s;
constexpr int kSampled = 16;
// A chunk counts as reused until this many times the capacity has arrived since its last use.
constexpr uint64_t kTurnoversOfAReuse = 32;
constexpr size_t kDepartedRemembered = 1 << 14;

// The memory that the allocator really uses. It has four sizes between one power of two and the next.
size_t allocated_for(size_t asked) {
  const size_t step = std::max<size_t>(std::bit_floor(asked) / 4, 16);
  return (asked + step - 1) / step * step + kOverhead;
}

size_t memory_for(const Bytes& bytes) { return allocated_for(bytes.size() + kReplyHeader); }

size_t size_of(const ChunkKey& key) {
  return key.file_size == 0 ? kChunkSize : TreeShape(key.file_size).size_at(key.position);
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
  size_t sum = leaf_hashes.empty() ? 0 : memory_for(leaf_hashes);
  if (slice_of) return sum + kOverhead;
  for (const Piece& piece : pieces) sum += piece.memory;
  return sum;
}

Bytes ChunkCache::Entry::part(size_t offset, size_t size) const {
  for (const Piece& piece : pieces) {
    if (is_whole || (piece.offset <= offset && offset + size <= piece.offset + piece.bytes.size()))
      return piece.bytes.slice(offset - piece.offset, size);
  }
  std::string joined(size, '\0');
  for (const Piece& piece : pieces) {
    const size_t from = std::max(offset, piece.offset);
    if (from < offset + size)
      piece.bytes.slice(from - piece.offset).view().copy(&joined[from - offset], offset + size - from);
  }
  return Bytes(std::move(joined));
}

struct ChunkCache::Flight {
  Flight(ChunkCache& cache, const ChunkKey& key, Duration timeout, Leaves leaves)
      : cache(cache), key(key), timeout(timeout), leaves(leaves), landed(cache.loop_) {
    cache.flights_.emplace(key, this);
  }
  ~Flight() {
    const auto [first, last] = cache.flights_.equal_range(key);
    cache.flights_.erase(std::find_if(first, last, [this](const auto& each) { return each.second == this; }));
    landed.notify_all();
  }

  ChunkCache& cache;
  ChunkKey key;
  Duration timeout;
  Leaves leaves;
  Signal landed;
};

size_t ChunkKey::Hasher::operator()(const ChunkKey& key) const noexcept {
  return FirstWord()(key.root) + key.object * 0x9e3779b97f4a7c15 + key.position.index * 5 +
         key.position.level;
}

ChunkCache::ChunkCache(Loop& loop, size_t capacity)
    : loop_(loop), gauge_(loop.counter("file_cache_bytes")), capacity_(capacity) {}

Leaves ChunkCache::held(const ChunkKey& key) const {
  const auto found = kept_.find(key);
  return found == kept_.end() ? 0 : found->second.held;
}

Leaves ChunkCache::expected(const ChunkKey& key) const {
  Leaves leaves = 0;
  for (auto [each, last] = flights_.equal_range(key); each != last; ++each) leaves |= each->second->leaves;
  return leaves;
}

bool ChunkCache::has_or_expects(const ChunkKey& key) const {
  return (leaves_of(0, size_of(key)) & ~held(key) & ~expected(key)) == 0;
}

ChunkCache::Flight* ChunkCache::flight_with(const ChunkKey& key, Leaves leaves) const {
  for (auto [each, last] = flights_.equal_range(key); each != last; ++each) {
    if ((each->second->leaves & leaves) != 0) return each->second;
  }
  return nullptr;
}

std::optional<Bytes> ChunkCache::find(const ChunkKey& key) { return find_part(key, 0, size_of(key)); }

std::optional<Bytes> ChunkCache::find_part(const ChunkKey& key, size_t offset, size_t size, Use use) {
  const auto found = kept_.find(key);
  const Leaves leaves = leaves_of(offset, size);
  if (found == kept_.end() || (leaves & ~found->second.held) != 0) return std::nullopt;
  Entry& entry = found->second;
  if (entry.slice_of && loop_.now() > entry.slice_of->arrived + kSliceLife) {
    used_ -= entry.memory();
    entry.pieces[0].bytes = Bytes(std::string(entry.pieces[0].bytes.view()));
    entry.slice_of = nullptr;
    used_ += entry.memory();
  }
  if (use == Use::own) {
    // Two reads in a row may share a leaf, so only the one that has its start counts.
    const Leaves begun = offset % kLeafSize == 0 ? leaves : leaves & (leaves - 1);
    entry.is_reused |= (entry.read & begun) != 0;
    entry.read |= begun;
    entry.used_at = arrived_;
  }
  Bytes bytes = entry.part(offset, size);
  set_capacity(capacity_);
  return bytes;
}

std::optional<Bytes> ChunkCache::await(const ChunkKey& key, Instant deadline) {
  return await_part(key, 0, size_of(key), deadline);
}

std::optional<Bytes> ChunkCache::await_part(const ChunkKey& key, size_t offset, size_t size, Instant deadline,
                                            Use use) {
  while (true) {
    if (auto bytes = find_part(key, offset, size, use)) return bytes;
    const Leaves lacking = leaves_of(offset, size) & ~held(key);
    if (lacking == 0 || (lacking & ~expected(key)) != 0 || deadline <= loop_.now()) return std::nullopt;
    flight_with(key, lacking)->landed.wait(deadline);
  }
}

ChunkCache::Claim ChunkCache::claim(const ChunkKey& key, Duration timeout, Leaves leaves) {
  if ((leaves_of(0, size_of(key)) & ~leaves) == 0) planned_.erase(key);
  return std::make_shared<Flight>(*this, key, timeout, leaves);
}

void ChunkCache::outwait_claim(const ChunkKey& key, Duration timeout, Instant deadline, Leaves leaves) {
  while (Flight* flight = flight_with(key, leaves)) {
    leaves &= ~flight->leaves;
    if (flight->timeout <= timeout) flight->landed.wait(deadline);
  }
}

std::shared_ptr<ChunkCache::SharedBuffer> ChunkCache::share(const Bytes& buffer) {
  return std::make_shared<SharedBuffer>(*this, memory_for(buffer));
}

ChunkCache::Entry& ChunkCache::entry_for_arrival(const ChunkKey& key, size_t bytes) {
  const auto [found, is_new] = kept_.try_emplace(key);
  Entry& entry = found->second;
  entry.used_at = entry.arrived_at = arrived_ += charge_for(bytes);
  if (!is_new) return entry;
  entry.slot = slots_.size();
  slots_.push_back(&*found);
  const size_t hash = ChunkKey::Hasher()(key);
  entry.is_reused =
      !departed_.empty() && departed_[hash % kDepartedRemembered] == hash && key.file_size <= capacity_;
  return entry;
}

// With its header, a chunk or a tile is just over one of the allocator's sizes. Where there is no room to
// spare, a copy is cheaper than a fifth of the memory.
ChunkCache::Piece ChunkCache::piece_of(size_t offset, Bytes bytes) const {
  const size_t loose = memory_for(bytes);
  const size_t tight = allocated_for(bytes.size());
  if (tight == loose || used_ < capacity_ / 4) return {offset, std::move(bytes), loose};
  const std::shared_ptr<char[]> copy = std::make_unique_for_overwrite<char[]>(bytes.size());
  bytes.view().copy(copy.get(), bytes.size());
  return {offset, Bytes(copy, {copy.get(), bytes.size()}), tight};
}

void ChunkCache::put(const ChunkKey& key, Bytes bytes, std::shared_ptr<SharedBuffer> slice_of) {
  Entry& entry = entry_for_arrival(key, bytes.size());
  used_ -= entry.memory();
  // A sparse file's tree has many equal nodes, which share one buffer unless they are copied.
  const bool shares = slice_of || key.position.level > 0;
  const Piece whole = shares ? Piece{0, bytes, memory_for(bytes)} : piece_of(0, std::move(bytes));
  entry.pieces.assign(1, whole);
  entry.slice_of = std::move(slice_of);
  entry.held = kAllLeaves;
  entry.is_whole = true;
  used_ += entry.memory();
  set_capacity(capacity_);
}

void ChunkCache::put_part(const ChunkKey& key, size_t offset, Bytes bytes) {
  const Leaves leaves = leaves_of(offset, bytes.size());
  if ((leaves & ~held(key)) == 0) return;
  Entry& entry = entry_for_arrival(key, bytes.size());
  used_ -= entry.memory();
  std::erase_if(entry.pieces,
                [&](const Piece& old) { return (leaves_of(old.offset, old.bytes.size()) & ~leaves) == 0; });
  entry.pieces.push_back(piece_of(offset, std::move(bytes)));
  entry.held |= leaves;
  used_ += entry.memory();
  set_capacity(capacity_);
}

Bytes ChunkCache::leaf_hashes(const ChunkKey& key) const {
  const auto found = kept_.find(key);
  return found == kept_.end() ? Bytes() : found->second.leaf_hashes;
}

void ChunkCache::keep_leaf_hashes(const ChunkKey& key, const Bytes& hashes) {
  const auto found = kept_.find(key);
  if (found == kept_.end() || !found->second.leaf_hashes.empty() || hashes.empty()) return;
  used_ += memory_for(found->second.leaf_hashes = hashes);
  set_capacity(capacity_);
}

void ChunkCache::note_peers_copy(const ChunkKey& key) {
  if (const auto found = kept_.find(key); found != kept_.end()) found->second.is_peers_copy = true;
}

ChunkCache::Worth ChunkCache::worth_of(const ChunkKey& key, const Entry& entry) const {
  const uint64_t age = arrived_ - entry.arrived_at;
  if (age < window()) return Worth::just_arrived;
  if ((entry.is_reused || key.position.level > 0) &&
      arrived_ - entry.used_at < kTurnoversOfAReuse * capacity_)
    return Worth::reused;
  if (entry.read == 0 && key.object != 0 && age < capacity_ / 2) return Worth::unread;
  if (!entry.is_whole) return Worth::picked_out;
  if (key.file_size > capacity_) return entry.is_peers_copy ? Worth::copy_of_huge : Worth::huge;
  return entry.is_peers_copy ? Worth::copy : Worth::read_once;
}

// Tiles go out of view, so the longer unused goes first. That is no guide among whole chunks, which may be in
// a loop.
bool ChunkCache::goes_before(const Table::value_type& one, const Table::value_type& other) const {
  const auto order = worth_of(one.first, one.second) <=> worth_of(other.first, other.second);
  if (order != 0 || (one.second.is_whole && other.second.is_whole)) return order < 0;
  return one.second.used_at < other.second.used_at;
}

void ChunkCache::set_capacity(size_t capacity) {
  capacity_ = capacity;
  while (used_ > capacity_ && !slots_.empty()) {
    const Table::value_type* least = nullptr;
    for (int count = 0; count < kSampled; ++count) {
      const Table::value_type* other = slots_[loop_.random_below(slots_.size())];
      if (least == nullptr || goes_before(*other, *least)) least = other;
    }
    const size_t hash = ChunkKey::Hasher()(least->first);
    departed_.resize(kDepartedRemembered);
    departed_[hash % kDepartedRemembered] = hash;
    if (on_evicted) on_evicted(least->first);
    erase(kept_.find(least->first));
  }
  gauge_ = static_cast<int64_t>(used_);
}

void ChunkCache::erase(Table::iterator entry) {
  used_ -= entry->second.memory();
  slots_.back()->second.slot = entry->second.slot;
  slots_[entry->second.slot] = slots_.back();
  slots_.pop_back();
  kept_.erase(entry);
  gauge_ = static_cast<int64_t>(used_);
}

std::optional<Bytes> ChunkCache::take(const ChunkKey& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end() || !found->second.is_whole) return std::nullopt;
  Bytes bytes = found->second.pieces[0].bytes;
  erase(found);
  return bytes;
}

}  // namespace wick::files
