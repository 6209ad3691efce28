// The parts of chunks that a node has lately read or begun to fetch, in order, for its mates to follow.
//
// A part travels as two words. The first is its file's tag. The second has, from the lowest bit, the first
// leaf (6), the number of further leaves (6), the chunk (22), 1 if the node has the part (1) and the turn
// (29).
#pragma once

#include <deque>

#include "client/files/extent.h"

namespace wick::files {

// The end of a file's name among peers. It tells nothing of the name's start, which is what opens a peer's
// cache, and only those who may read the file can tell whose it is.
using FileTag = uint64_t;

inline FileTag tag_in(std::string_view name) {
  FileTag tag = 0;
  name.copy(reinterpret_cast<char*>(&tag), sizeof tag, sizeof(Hash) - sizeof tag);
  return tag;
}

struct TaggedPart {
  FileTag file = 0;
  uint64_t chunk = 0;
  Leaves leaves = 0;
  uint32_t turn = 0;  // It counts a job's reads, from 1. It is 0 unless a job of the shot has read the part.
  bool is_had = false;  // Or the node is fetching it, from somebody whom it has chosen already.

  static_assert(kMaxFileSize / kChunkSize == 1 << 22);

  // There must be a leaf, and no gap.
  uint64_t packed() const {
    return std::countr_zero(leaves) | (std::popcount(leaves) - 1) << 6 | chunk << 12 |
           uint64_t{is_had} << 34 | uint64_t{turn} << 35;
  }
  static TaggedPart unpack(FileTag file, uint64_t word) {
    const Leaves leaves = kAllLeaves >> (63 - (word >> 6) % 64) << word % 64;
    return {file, (word >> 12) % (1 << 22), leaves, static_cast<uint32_t>(word >> 35), (word >> 34) % 2 == 1};
  }
};

class PartLog {
 public:
  // It is enough for two frames of 1 GB.
  static constexpr size_t kMostEntries = 1 << 17;

  struct Entry {
    TaggedPart part;
    uint64_t object = 0;
    uint64_t shot = 0;
  };

  void add(const Entry& entry) {
    // A job's read is most often followed by its fetch.
    if (entry.part.turn == 0 && end() > std::max(read_to_, begin_)) {
      TaggedPart& last = entries_.back().part;
      if (last.file == entry.part.file && last.chunk == entry.part.chunk &&
          last.leaves == entry.part.leaves) {
        last.is_had = true;
        return;
      }
    }
    entries_.push_back(entry);
    if (entries_.size() <= kMostEntries) return;
    entries_.pop_front();
    ++begin_;
  }

  uint64_t end() const { return begin_ + entries_.size(); }
  // Visits at most so many, and returns where to go on.
  uint64_t read(uint64_t since, size_t most, const std::function<void(const Entry&)>& visit) {
    const uint64_t first = std::clamp(since, begin_, end());
    const uint64_t next = std::min(first + most, end());
    for (uint64_t place = first; place < next; ++place) visit(entries_[place - begin_]);
    read_to_ = std::max(read_to_, next);
    return next;
  }

 private:
  std::deque<Entry> entries_;
  uint64_t begin_ = 0;    // How many have been dropped.
  uint64_t read_to_ = 0;  // No mate has seen the entries from here on.
};

}  // namespace wick::files
