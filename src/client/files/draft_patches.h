// Short writes into the midst of a large draft, kept as they came.
//
// As pieces they would take a whole chunk of memory each. Scattered ones would then push each other out to
// the servers, and a chunk would be stored again for nearly every write.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/files/draft_memory.h"

namespace wick::files {

class Patches {
 public:
  explicit Patches(DraftMemory& memory) : memory_(memory), charge_(memory) {}

  bool has(uint64_t index) const { return chunks_.contains(index); }
  size_t bytes_in(uint64_t index) const {
    return has(index) ? chunks_.at(index).cost - kOverhead * chunks_.at(index).writes.size() : 0;
  }

  // False if there is no room, or if so much of the chunk has been written that it may as well be a piece.
  bool can_take(uint64_t index, size_t size) const {
    const size_t cost = size + kOverhead;
    return memory_.has_room_for_patch(cost) &&
           cost + (has(index) ? chunks_.at(index).cost : 0) <= kChunkSize / 2;
  }

  void add(uint64_t index, size_t start, std::string_view part) {
    const size_t cost = part.size() + kOverhead;
    Patched& chunk = chunks_[index];
    chunk.writes.emplace_back(start, part);
    chunk.cost += cost;
    charge_.set(cost_ += cost, DraftMemory::Use::patching);
  }

  // Lays the chunk's patches over its older bytes.
  Bytes apply(uint64_t index, Bytes older) const {
    if (!has(index)) return older;
    std::string bytes(older.view());
    for (const auto& [start, part] : chunks_.at(index).writes) {
      bytes.resize(std::max(bytes.size(), start + part.size()));
      bytes.replace(start, part.size(), part);
    }
    return Bytes(std::move(bytes));
  }

  // Of the chunks from `first` up to but not including `end`.
  void erase(uint64_t first, uint64_t end = UINT64_MAX) {
    for (auto at = chunks_.lower_bound(first); at != chunks_.end() && at->first < end; at = chunks_.erase(at))
      charge_.set(cost_ -= at->second.cost, DraftMemory::Use::patching);
  }

 private:
  static constexpr size_t kOverhead = 128;

  struct Patched {
    std::vector<std::pair<size_t, std::string>> writes;  // Oldest first, each with its place in the chunk.
    size_t cost = 0;
  };

  DraftMemory& memory_;
  DraftMemory::Charge charge_;
  std::map<uint64_t, Patched> chunks_;
  size_t cost_ = 0;
};

}  // namespace wick::files
