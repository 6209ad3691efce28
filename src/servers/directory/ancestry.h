// Rules out a cycle when a directory moves, and keeps the cluster's lock on moves only briefly.
//
// Climbing takes a call for each change of group. So the leader first climbs without the lock and remembers
// the parents, and under the lock asks all groups at once whether they are still so.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "servers/directory/name_group.h"
#include "wick/entry.h"

namespace wick::directory {

// A user's root lies below the cluster's, so this leaves room above the longest path.
inline constexpr size_t kMostAncestors = 2 * kMaxPathDepth;

// For directories of this group. It gives 0 for one that does not exist, and waits for one that is held.
Result<proto::Directories> read_parents(NameGroup& names, const proto::Directories& directories);

class Ancestry {
 public:
  explicit Ancestry(NameGroup& names) : names_(names), one_learnt_(names.loop()) {}

  // Before the lock is taken.
  void learn(uint64_t directory);
  // With the lock. No other directory can move now, and one that has just moved is held until its record
  // names its new parent.
  Result<void> check_move(uint64_t directory, uint64_t into);

 private:
  using Parents = std::unordered_map<uint64_t, uint64_t>;

  // The directory and, as far as they are remembered, its ancestors below the root.
  std::vector<uint64_t> guess_chain(uint64_t directory) const;
  Result<Parents> ask_parents(const std::vector<uint64_t>& directories);

  NameGroup& names_;
  Parents hints_;
  std::set<uint64_t> learning_;
  Signal one_learnt_;
};

}  // namespace wick::directory
