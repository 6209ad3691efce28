// Chunks of one file, by number, in the order in which they were first added. Fetched in that order, the
// first let a program start while the rest arrive.
#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_set>
#include <vector>

#include "client/files/hash_tree.h"
#include "wick/files.h"

namespace wick::mount {

// A small file is fetched whole, and a large one by the chunks that are needed.
inline bool is_large(const File& file) { return file.size > files::kChunkSize; }

class ChunkSet {
 public:
  using value_type = uint64_t;
  using const_iterator = std::vector<uint64_t>::const_iterator;

  ChunkSet() = default;
  ChunkSet(std::initializer_list<uint64_t> chunks) { add_all(chunks); }

  void add(uint64_t chunk) {
    if (members_.insert(chunk).second) order_.push_back(chunk);
  }
  void add_all(const auto& chunks) {
    for (const uint64_t chunk : chunks) add(chunk);
  }

  bool contains(uint64_t chunk) const { return members_.contains(chunk); }
  bool contains_all(const auto& chunks) const {
    return std::ranges::all_of(chunks, [this](uint64_t chunk) { return contains(chunk); });
  }
  bool empty() const { return order_.empty(); }
  size_t size() const { return order_.size(); }
  const_iterator begin() const { return order_.begin(); }
  const_iterator end() const { return order_.end(); }

 private:
  std::vector<uint64_t> order_;
  std::unordered_set<uint64_t> members_;
};

}  // namespace wick::mount
