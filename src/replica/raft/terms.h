// The terms of a group's whole history, each with the index of its first entry.
//
// A new term is a random distance above the last, so a history that goes on from an old copy does not repeat
// the terms of the one that it replaces. A position therefore names one entry among all histories, and "is it
// in mine?" has an exact answer, however long ago the entry was discarded.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

namespace wick::replica {

// Of two logs, the one whose last position is greater is the more up to date.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

// Release 0.2.0 counted its terms, and kept no record of them. They are all below this.
inline constexpr uint64_t kLeastTermStep = uint64_t{1} << 31;

class Terms {
 public:
  // Call it for each entry, in order. True if the entry begins a term.
  bool note(Position entry);
  void truncate_after(uint64_t index);
  // For a position that is not beyond the end of the history.
  bool include(Position position) const;
  bool include_term(uint64_t term) const;

 private:
  std::vector<Position> starts_;
};

}  // namespace wick::replica
