#include "servers/storage/runs.h"

#include <unordered_set>

#include "wick/threads.h"

namespace wick::files {

std::vector<Hash> distinct_children(const Bytes& node) {
  std::vector<Hash> children;
  std::unordered_set<Hash, FirstWord> seen;
  for (size_t slot = 0; const Result<Hash> hash = child_hash(node, slot); ++slot) {
    if (seen.insert(*hash).second) children.push_back(*hash);
  }
  return children;
}

std::vector<Hash> sound_among(Loop& loop, std::span<const Chunk> chunks) {
  std::vector<Bytes> all;
  for (const Chunk& chunk : chunks) all.push_back(chunk.bytes);
  std::vector<Hash> sound;
  loop.offload([&] {
    for (size_t index = 0; const Hash& hash : sha256_all(all)) {
      if (hash == chunks[index++].hash) sound.push_back(hash);
    }
  });
  return sound;
}

Result<void> visit_runs(Loop& loop, uint64_t file_size, const Bytes& root, size_t width,
                        const std::function<Result<Bytes>(const Hash&)>& read_node,
                        const std::function<Result<void>(std::span<const Hash>)>& visit) {
  const auto visit_children = [&](const Bytes& node) {
    const std::vector<Hash> all = distinct_children(node);
    return parallel_for(loop, (all.size() + kChunksInARun - 1) / kChunksInARun, width, [&](size_t run) {
      const std::span<const Hash> rest = std::span(all).subspan(run * kChunksInARun);
      return visit(rest.first(std::min(rest.size(), kChunksInARun)));
    });
  };
  const uint32_t levels = TreeShape(file_size).root().level;
  if (levels <= 1) return levels == 0 ? Result<void>() : visit_children(root);
  // The walk is one level short, so that the nodes above the data are its leaves.
  return visit_below(loop, {levels - 1}, root, 1, [&](Position position, const Hash& hash) -> Result<Bytes> {
    Bytes node = WICK_TRY(read_node(hash));
    if (position.level == 0) WICK_TRY(visit_children(node));
    loop.yield();
    return node;
  });
}

}  // namespace wick::files
