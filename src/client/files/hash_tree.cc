#include "client/files/hash_tree.h"

#include <unordered_set>

#include "wick/threads.h"

namespace wick::files {
namespace {

uint64_t divide_up(uint64_t amount, uint64_t unit) { return amount / unit + (amount % unit == 0 ? 0 : 1); }

}  // namespace

Hash hash_of(Loop& loop, const Bytes& bytes) {
  if (bytes.size() <= kHashOnLoopBytes) return sha256(bytes.view());
  Hash hash;
  loop.offload([&] { hash = sha256(bytes.view()); });
  return hash;
}

Bytes join(std::span<const Chunk> chunks) {
  if (chunks.size() == 1) return chunks.front().bytes;
  size_t size = 0;
  for (const Chunk& chunk : chunks) size += chunk.bytes.size();
  std::string all;
  all.reserve(size);
  for (const Chunk& chunk : chunks) all += chunk.bytes.view();
  return Bytes(std::move(all));
}

uint64_t TreeShape::count(uint32_t level) const {
  uint64_t chunks = divide_up(file_size_, kChunkSize);
  for (; level > 0; --level) chunks = divide_up(chunks, kFanOut);
  return chunks;
}

Position TreeShape::root() const {
  uint32_t level = 0;
  while (count(level) > 1) ++level;
  return {level, 0};
}

size_t TreeShape::size_at(Position position) const {
  if (position.level == 0) return std::min<uint64_t>(kChunkSize, file_size_ - position.index * kChunkSize);
  return sizeof(Hash) * std::min<uint64_t>(kFanOut, count(position.level - 1) - position.index * kFanOut);
}

Result<Hash> child_hash(const Bytes& node, size_t slot) {
  Hash hash;
  if (!copy_exactly(node.slice(slot * sizeof(Hash), sizeof(Hash)).view(), hash)) {
    return fail(Code::corrupt, "the file has no such chunk");
  }
  return hash;
}

std::vector<Chunk> build_nodes(Loop& loop, std::vector<Hash> level) {
  std::vector<Chunk> nodes;
  while (level.size() > 1) {
    std::vector<Hash> above;
    for (size_t first = 0; first < level.size(); first += kFanOut) {
      std::string node;
      for (const Hash& hash : std::span(level).subspan(first, std::min(kFanOut, level.size() - first))) {
        node += view_of(hash);
      }
      // The nodes above a hole are all alike, and share their memory.
      const bool repeats = !nodes.empty() && nodes.back().bytes.view() == node;
      Chunk chunk = repeats ? nodes.back() : Chunk{sha256(node), Bytes(std::move(node))};
      above.push_back(chunk.hash);
      nodes.push_back(std::move(chunk));
      if (first > 0) loop.yield();
    }
    level = std::move(above);
  }
  return nodes;
}

Result<void> visit_below(Loop& loop, Position position, const Bytes& node, size_t width,
                         const ChunkVisitor& visit) {
  if (position.level == 0) return {};
  const size_t children = node.size() / sizeof(Hash);
  std::unordered_set<Hash, FirstWord> seen;
  return parallel_for(loop, children, position.level == 1 ? width : 1, [&](size_t slot) -> Result<void> {
    const Hash hash = WICK_TRY(child_hash(node, slot));
    // The last child may be the end of the file, and so have another shape.
    if (!seen.insert(hash).second && slot + 1 < children) return {};
    const Position child{position.level - 1, position.index * kFanOut + slot};
    const Bytes bytes = WICK_TRY(visit(child, hash));
    if (child.level > 0) loop.yield();
    return visit_below(loop, child, bytes, width, visit);
  });
}

}  // namespace wick::files
