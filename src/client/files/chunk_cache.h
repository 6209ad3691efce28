// Verified chunks in bounded memory, least recently used first out, and which chunks are on their way.
// It knows nothing of permission: its users check that.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "client/files/leaves.h"
#include "wick/threads.h"

namespace wick::files {

// All four parts are in the key, so that a false description of a file cannot plant bytes under a true one.
struct ChunkKey {
  uint64_t object = 0;
  uint64_t file_size = 0;
  Hash root{};
  Position position;

  // For a chunk that belongs to no file yet.
  static ChunkKey unsaved(const Hash& hash) { return {0, 0, hash, {}}; }
  bool operator==(const ChunkKey&) const = default;

  struct Hasher {
    size_t operator()(const ChunkKey& key) const noexcept;
  };
};

class ChunkCache {
 public:
  // Says that a chunk is being fetched, for as long as it lives.
  using Claim = std::shared_ptr<void>;
  struct SharedBuffer;

  ChunkCache(Loop& loop, size_t capacity);

  size_t capacity() const { return capacity_; }
  size_t used() const { return used_; }
  void set_capacity(size_t capacity);
  // How much may be on its way ahead of its readers, and what a chunk of that size counts as.
  size_t window() const { return std::min<size_t>(32 << 20, capacity_ / 4); }
  static size_t charge_for(size_t bytes) { return std::max<size_t>(bytes, 4 << 10); }

  bool has_or_expects(const ChunkKey& key) const { return (held(key) | expected(key)) == kAllLeaves; }
  Leaves held(const ChunkKey& key) const;
  Leaves expected(const ChunkKey& key) const;
  std::optional<Bytes> find(const ChunkKey& key);
  // As `find`, but first waits for a claim on the chunk to end.
  std::optional<Bytes> await(const ChunkKey& key, Instant deadline);
  std::optional<Bytes> find_part(const ChunkKey& key, size_t offset, size_t size);
  std::optional<Bytes> await_part(const ChunkKey& key, size_t offset, size_t size, Instant deadline);

  // Marks a chunk as one to fetch later. False if it is already cached or expected. A claim on the chunk ends
  // the plan.
  bool plan(const ChunkKey& key) { return !has_or_expects(key) && planned_.insert(key).second; }
  // False if the chunk has been claimed meanwhile, whether or not it is still here.
  bool end_plan(const ChunkKey& key) { return planned_.erase(key) > 0 && !has_or_expects(key); }

  // The claimant gives up once it has made no progress for `timeout`.
  Claim claim(const ChunkKey& key, Duration timeout, Leaves leaves = kAllLeaves);
  // Waits for the chunk's present claim to end, if that has no longer a timeout than this.
  void outwait_claim(const ChunkKey& key, Duration timeout, Instant deadline, Leaves leaves = kAllLeaves);
  // For chunks that are slices of one buffer, which counts in full for as long as any of them is kept.
  std::shared_ptr<SharedBuffer> share(const Bytes& buffer);
  void put(const ChunkKey& key, Bytes bytes, std::shared_ptr<SharedBuffer> slice_of = nullptr);
  // For whole leaves, or the end of a file.
  void put_part(const ChunkKey& key, size_t offset, Bytes bytes);
  std::optional<Bytes> take(const ChunkKey& key);

 private:
  struct Flight;
  struct Entry {
    ChunkKey key;
    Bytes bytes;
    std::shared_ptr<SharedBuffer> slice_of;
    std::map<size_t, Bytes> pieces = {};  // By offset, in place of `bytes`. They may overlap.
    Leaves leaves = kAllLeaves;

    size_t memory() const;
  };
  using Order = std::list<Entry>;

  Flight* flight_of(const ChunkKey& key, Leaves leaves) const;

  Loop& loop_;
  int64_t& gauge_;
  size_t capacity_;
  size_t used_ = 0;
  Order order_;
  std::unordered_map<ChunkKey, Order::iterator, ChunkKey::Hasher> kept_;
  std::unordered_multimap<ChunkKey, Flight*, ChunkKey::Hasher> flights_;
  std::unordered_set<ChunkKey, ChunkKey::Hasher> planned_;
};

}  // namespace wick::files
