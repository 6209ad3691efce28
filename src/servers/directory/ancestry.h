// Rules out a cycle when a directory moves, with no lock.
//
// A mover first *announces* its directory, and only then reads the ancestors of the destination, none of
// which may be announced. The announcement lasts until the move has happened or cannot happen. So of all the
// moves that would together make a cycle, the one that was announced last meets the others or their results.
// A held step is an announcement, and so is `NameGroup::moving` for as long as that leader's term lasts.
//
// Climbing takes a call for each change of group. So the leader climbs beforehand and remembers the parents,
// and after the announcement asks all groups at once whether they are still so.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "servers/directory/name_group.h"
#include "wick/entry.h"

namespace wick::directory {

// A user's root lies below the cluster's, so this leaves room above the longest path.
inline constexpr size_t kMostAncestors = 2 * kMaxPathDepth;

// For directories of this group. It gives 0 for one that does not exist, and waits for one that is announced.
Result<proto::Directories> read_parents(NameGroup& names, const proto::Directories& directories);

class Ancestry {
 public:
  explicit Ancestry(NameGroup& names) : names_(names), one_learnt_(names.loop()) {}

  // Before the announcement.
  void learn(uint64_t directory);
  // After it. `busy` means that the announcement must be withdrawn, since another mover may wait for that.
  Result<void> check_move(uint64_t directory, uint64_t into);

 private:
  using Parents = std::unordered_map<uint64_t, uint64_t>;
  using Chain = std::vector<uint64_t>;

  // From `from`, as far as the ancestors are remembered, up to the root or the moving directory.
  Chain guess_chain(uint64_t from, uint64_t moving) const;
  // From `from` up to and with the root or the moving directory, unless it is too long.
  Result<Chain> climb(uint64_t from, uint64_t moving);
  Result<Parents> ask_parents(const Chain& directories, bool at_once);

  NameGroup& names_;
  Parents hints_;
  std::set<uint64_t> learning_;
  Signal one_learnt_;
};

}  // namespace wick::directory
