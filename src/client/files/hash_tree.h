// A file is a tree of chunks, so that any range of it can be verified against one SHA-256.
//
// Level 0 is the data, cut every 256 KiB. A chunk of a higher level is the hashes of up to 1,024 chunks of
// the level below. The first level with a single chunk is the root, so the shape follows from the size alone,
// and a small file's root is the file.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <vector>

#include "client/files/sha256.h"
#include "wick/bytes.h"
#include "wick/loop.h"

namespace wick::files {

inline constexpr size_t kChunkSize = 256 << 10;
inline constexpr size_t kFanOut = 1024;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 40;

// Hashing this much takes about as long as waking another system thread.
inline constexpr size_t kHashOnLoopBytes = 64 << 10;

// For tables whose keys are hashes already.
struct FirstWord {
  template <size_t kSize>
  size_t operator()(const std::array<uint8_t, kSize>& bytes) const noexcept {
    size_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof word);
    return word;
  }
};

struct Chunk {
  Hash hash{};
  Bytes bytes;
};

// Blocks while it hashes anything large off the loop.
Hash hash_of(Loop& loop, const Bytes& bytes);

// The chunks' bytes, one after another.
Bytes join(std::span<const Chunk> chunks);

struct Position {
  uint32_t level = 0;
  uint64_t index = 0;

  Position parent() const { return {level + 1, index / kFanOut}; }
  uint32_t slot() const { return index % kFanOut; }
  bool operator==(const Position&) const = default;
};

class TreeShape {
 public:
  explicit TreeShape(uint64_t file_size) : file_size_(file_size) {}

  uint64_t count(uint32_t level) const;
  Position root() const;
  size_t size_at(Position position) const;

 private:
  uint64_t file_size_;
};

// `corrupt` if the node has no such slot.
Result<Hash> child_hash(const Bytes& node, size_t slot);

// The chunks above these data chunks, level by level, so that the root is last. None above a single one.
std::vector<Chunk> build_nodes(Loop& loop, std::vector<Hash> level);

// Calls `visit` for the chunks below a node, `width` data chunks at a time. Repeats among siblings are left
// out, so a hole costs nothing. For a chunk above level 0 it must return the bytes.
using ChunkVisitor = std::function<Result<Bytes>(Position, const Hash&)>;
Result<void> visit_below(Loop& loop, Position position, const Bytes& node, size_t width,
                         const ChunkVisitor& visit);

}  // namespace wick::files
