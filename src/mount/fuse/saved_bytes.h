// Reads a part of a saved file for Linux. It takes a chunk at a time, which saves copying the chunks
// together.
#pragma once

#include "client/files/hash_tree.h"
#include "wick/files.h"

namespace wick::mount {

inline Result<std::vector<Bytes>> read_saved(const Client& client, const File& file, uint64_t offset,
                                             size_t size) {
  std::vector<Bytes> chunks;
  for (uint64_t at = offset; at < std::min(offset + size, file.size); at += chunks.back().size()) {
    const uint64_t length = std::min(offset + size - at, files::kChunkSize - at % files::kChunkSize);
    chunks.push_back(WICK_TRY(Files(client).read(file, at, length)));
  }
  return chunks;
}

}  // namespace wick::mount
