// A set of full chunks on one shelf, at one bit each. Only those are shared, and no two of them start within
// one chunk's length of a volume.
#pragma once

#include "servers/storage/volumes.h"

namespace wick::files {

class ChunkSet {
 public:
  bool contains(const Location& location) const {
    const auto slots = slots_.find(location.volume);
    return location.size == kChunkSize && slots != slots_.end() && slot_of(location) < slots->second.size() &&
           slots->second[slot_of(location)];
  }

  // False if it is there already, or is not a full chunk.
  bool insert(const Location& location) {
    if (location.size != kChunkSize || contains(location)) return false;
    std::vector<bool>& slots = slots_[location.volume];
    slots.resize(std::max(slots.size(), slot_of(location) + 1));
    slots[slot_of(location)] = true;
    return true;
  }

  void erase(const Location& location) {
    if (contains(location)) slots_[location.volume][slot_of(location)] = false;
  }

 private:
  static size_t slot_of(const Location& location) { return location.offset / kChunkSize; }

  std::map<VolumeId, std::vector<bool>> slots_;
};

}  // namespace wick::files
