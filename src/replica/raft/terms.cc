#include "replica/raft/terms.h"

#include <algorithm>

namespace wick::replica {

bool Terms::note(Position entry) {
  if (entry.term < kLeastTermStep || (!starts_.empty() && starts_.back().term >= entry.term)) return false;
  starts_.push_back(entry);
  return true;
}

void Terms::truncate_after(uint64_t index) {
  while (!starts_.empty() && starts_.back().index > index) starts_.pop_back();
}

bool Terms::include(Position position) const {
  const auto next = std::ranges::upper_bound(starts_, position.index, {}, &Position::index);
  return next == starts_.begin() ? position.term < kLeastTermStep : std::prev(next)->term == position.term;
}

bool Terms::include_term(uint64_t term) const {
  return std::ranges::binary_search(starts_, term, {}, &Position::term);
}

}  // namespace wick::replica
