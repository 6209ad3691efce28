// How a shard tells, without asking the first loop, that a reply which it has kept is still right.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "wick/time.h"

namespace wick::shards {

// When each part of a service's state last changed, and until when the service may answer at all. Only the
// first loop writes it, so a change waits for no shard. Parts are known by their hashes: two that share a
// cell only outdate each other's replies.
class ChangeBoard {
 public:
  using Cell = uint32_t;

  static Cell cell_of(uint64_t hash) { return static_cast<Cell>(hash % kCells); }

  // These three are for the first loop. A change must be marked before anyone is shown it.
  void mark(Cell cell) { marks_[cell].store(++last_mark_, std::memory_order_release); }
  uint64_t last_mark() const { return last_mark_; }
  void set_lease_end(Instant end) { lease_end_.store(end, std::memory_order_release); }

  uint64_t mark_at(Cell cell) const { return marks_[cell].load(std::memory_order_acquire); }
  Instant lease_end() const { return lease_end_.load(std::memory_order_acquire); }

 private:
  // A busy group marks thousands of cells a second, and each ends the replies that share it.
  static constexpr size_t kCells = 1 << 17;

  std::atomic<Instant> lease_end_ = Instant::min();
  std::array<std::atomic<uint64_t>, kCells> marks_{};
  uint64_t last_mark_ = 0;
};

}  // namespace wick::shards

// The kernel names this type, since a `Request` carries it, but never looks inside.
namespace wick::kernel {

// Says that a reply follows from its request and from these cells alone.
struct Warrant {
  // `Instant::min()` once it has ended. Otherwise it holds until then, and the leader may yet prolong that.
  Instant end() const {
    for (const shards::ChangeBoard::Cell cell : cells) {
      if (board->mark_at(cell) > last_mark) return Instant::min();
    }
    return board->lease_end();
  }
  // `now` must have been read after the request arrived. If the warrant holds, the reply was right then.
  bool holds(Instant now) const { return now < end(); }

  std::shared_ptr<const shards::ChangeBoard> board;
  uint64_t last_mark = 0;  // The board's, before the handler read anything.
  uint64_t term = 0;       // A caller whose point is of any other must be judged by the first loop.
  std::vector<shards::ChangeBoard::Cell> cells;
};

}  // namespace wick::kernel
