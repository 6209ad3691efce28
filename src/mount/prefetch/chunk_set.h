// The parts of one large file that a job has read, and when it first came to each chunk.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "client/files/extent.h"
#include "wick/files.h"

namespace wick::mount {

// A small file is fetched whole, and a large one by the parts that are needed.
inline bool is_large(const File& file) { return file.size > files::kChunkSize; }

class ChunkSet {
 public:
  struct Visit {
    uint32_t turn = 0;  // It counts the job's reads of all its large files.
    files::Leaves leaves = 0;
  };

  void add(files::Extent extent, uint32_t turn = 0) {
    for (const uint64_t chunk : extent.chunks())
      visits.try_emplace(chunk, Visit{turn}).first->second.leaves |= extent.leaves_in(chunk);
  }
  bool overlaps(files::Extent extent) const {
    return std::ranges::any_of(extent.chunks(), [&](uint64_t chunk) {
      const auto found = visits.find(chunk);
      return found != visits.end() && (found->second.leaves & extent.leaves_in(chunk)) != 0;
    });
  }

  std::map<uint64_t, Visit> visits;  // By chunk.
  std::vector<uint64_t> given;       // The chunks that Linux was given ahead, whose reads cannot be seen.
  bool is_program = false;
};

}  // namespace wick::mount
