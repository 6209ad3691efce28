// Verified chunks and parts of chunks in bounded memory, and which are on their way. It knows nothing of
// permission: its users check that.
//
// Of a few chunks drawn at random, the one that is worth least goes. So a scan does not push out what has
// been read twice, a loop over a little too much still mostly hits, and nodes that read alike keep different
// parts.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "client/files/hash_tree.h"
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
  // Only this node's own reads make a chunk worth more.
  enum class Use : uint8_t { own, peers };

  ChunkCache(Loop& loop, size_t capacity);

  size_t capacity() const { return capacity_; }
  size_t used() const { return used_; }
  void set_capacity(size_t capacity);
  // How much may be on its way ahead of its readers, and what a chunk of that size counts as.
  size_t window() const { return std::min<size_t>(32 << 20, capacity_ / 4); }
  static size_t charge_for(size_t bytes) { return std::max<size_t>(bytes, 4 << 10); }

  Leaves held(const ChunkKey& key) const;
  Leaves expected(const ChunkKey& key) const;
  // These three are about all of a chunk.
  bool has_or_expects(const ChunkKey& key) const;
  std::optional<Bytes> find(const ChunkKey& key);
  std::optional<Bytes> await(const ChunkKey& key, Instant deadline);
  // The part must lie within the chunk.
  std::optional<Bytes> find_part(const ChunkKey& key, size_t offset, size_t size, Use use = Use::own);
  // As `find_part`, but first waits for the claims that would complete it.
  std::optional<Bytes> await_part(const ChunkKey& key, size_t offset, size_t size, Instant deadline,
                                  Use use = Use::own);

  // Marks a chunk as one to fetch later. False if it is already cached or expected. A claim on all of it
  // ends the plan.
  bool plan(const ChunkKey& key) { return !has_or_expects(key) && planned_.insert(key).second; }
  // False if the chunk has been claimed meanwhile, whether or not it is still here.
  bool end_plan(const ChunkKey& key) { return planned_.erase(key) > 0 && !has_or_expects(key); }

  // The claimant gives up once it has made no progress for `timeout`.
  Claim claim(const ChunkKey& key, Duration timeout, Leaves leaves = kAllLeaves);
  // Waits for the present claims on those leaves to end, if they have no longer a timeout than this.
  void outwait_claim(const ChunkKey& key, Duration timeout, Instant deadline, Leaves leaves = kAllLeaves);
  // For chunks that are slices of one buffer, which counts in full for as long as any of them is kept.
  std::shared_ptr<SharedBuffer> share(const Bytes& buffer);
  void put(const ChunkKey& key, Bytes bytes, std::shared_ptr<SharedBuffer> slice_of = nullptr);
  // It begins with a leaf, and ends with a leaf or with the file.
  void put_part(const ChunkKey& key, size_t offset, Bytes bytes);
  // The proved hashes of a chunk's leaves are kept for as long as any of its bytes are. Empty if unknown.
  Bytes leaf_hashes(const ChunkKey& key) const;
  void keep_leaf_hashes(const ChunkKey& key, const Bytes& hashes);
  // Another node has it too, so the pool loses less by its going.
  void note_peers_copy(const ChunkKey& key);
  // For a chunk that was put whole.
  std::optional<Bytes> take(const ChunkKey& key);

  // It must neither block nor change the cache.
  std::function<void(const ChunkKey&)> on_evicted;

 private:
  struct Flight;
  // Least first. A huge file could never be kept whole, and parts are picked out as a texture's tiles are.
  enum class Worth : uint8_t {
    copy_of_huge,
    huge,
    copy,
    read_once,
    picked_out,
    unread,
    reused,
    just_arrived
  };
  struct Piece {
    size_t offset = 0;
    Bytes bytes;
    size_t memory = 0;
  };
  struct Entry {
    std::vector<Piece> pieces;  // They may overlap, but each brought a new leaf.
    std::shared_ptr<SharedBuffer> slice_of;
    Bytes leaf_hashes;
    Leaves held = 0;
    Leaves read = 0;
    uint64_t arrived_at = 0;  // These two are readings of `arrived_`.
    uint64_t used_at = 0;
    size_t slot = 0;
    bool is_whole = false;
    bool is_reused = false;
    bool is_peers_copy = false;

    size_t memory() const;
    Bytes part(size_t offset, size_t size) const;
  };
  using Table = std::unordered_map<ChunkKey, Entry, ChunkKey::Hasher>;

  Flight* flight_with(const ChunkKey& key, Leaves leaves) const;
  Piece piece_of(size_t offset, Bytes bytes) const;
  Entry& entry_for_arrival(const ChunkKey& key, size_t bytes);
  Worth worth_of(const ChunkKey& key, const Entry& entry) const;
  bool goes_before(const Table::value_type& one, const Table::value_type& other) const;
  void erase(Table::iterator entry);

  Loop& loop_;
  int64_t& gauge_;
  size_t capacity_;
  size_t used_ = 0;
  uint64_t arrived_ = 0;  // All the bytes that have been put, which serve as a clock.
  Table kept_;
  std::vector<Table::value_type*> slots_;  // For drawing at random.
  std::vector<size_t> departed_;           // The hashes of some chunks that have been evicted lately.
  std::unordered_multimap<ChunkKey, Flight*, ChunkKey::Hasher> flights_;
  std::unordered_set<ChunkKey, ChunkKey::Hasher> planned_;
};

}  // namespace wick::files
