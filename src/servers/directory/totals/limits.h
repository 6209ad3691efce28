// What a leader knows of the limits on trees, which may have their tops in any group.
//
// Each group tells all the others which of its trees are over their quotas. While none is, a change costs
// nothing. Otherwise the leader climbs from the changed directory, and remembers the other groups' parts of
// the way. A group on the way that is silent lets the change through.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "servers/directory/totals/totals.pb.h"
#include "wick/service.h"
#include "wick/threads.h"

namespace wick::directory {

class NameGroup;

class Limits {
 public:
  explicit Limits(NameGroup& names, Loop& loop) : names_(names), telling_(loop, 1), refreshers_(loop) {}

  bool is_any_tree_full() const;
  // For a change that adds to the directory. A move passes if it comes from within the full tree.
  Result<void> require_room(const Call& call, uint64_t directory, uint64_t from = 0);
  // A job's log may be all that says why it failed. So it is refused only if the tree's logs and bare files
  // are well over the quota by themselves.
  Result<void> require_room_for_log(const Call& call, uint64_t directory);
  // That of the nearest tree which has its own. It asks the groups on the way, or fails.
  Result<std::optional<Duration>> retention_of(uint64_t directory);
  // For a move by a caller without `d`, who could otherwise end history early by way of a scratch folder.
  Result<void> require_retention(uint64_t from, uint64_t to);
  void forget_unused();
  // Of any tree, as far as this leader has heard.
  Duration shortest_retention() const;
  // For each directory on the way to a removed tree that has a retention: the longest of those. It asks every
  // group for its `own_removed_trees`.
  Result<std::map<uint64_t, Duration>> ways_to_removed_trees();
  Result<proto::RemovedTrees> own_removed_trees();

  // The leader's duty.
  void keep_telling();
  // Gives how many of this group's trees are full.
  Result<int> tell();
  void take(const proto::LimitsNews& news);
  Result<proto::Climb> climb_here(uint64_t directory);

 private:
  struct News {
    std::unordered_map<uint64_t, std::string> full;
    std::set<uint64_t> refusing_logs = {};
    Duration shortest_retention{};
    Instant heard;
  };
  struct Remembered {
    proto::Climb climb;
    Instant asked;
  };
  using Visitor = std::function<bool(const proto::Climb&)>;

  // From the directory up, until `visit` returns false. A remembered part of the way may have that age.
  Result<void> climb(uint64_t directory, Duration age, const Visitor& visit);
  Result<proto::Climb> climb_elsewhere(uint64_t directory, Duration age);
  Result<proto::Climb> ask(uint64_t directory);
  // In the background, which also finds out when a silent group is back.
  void refresh(uint64_t directory);
  Result<std::optional<Duration>> retention_of(uint64_t directory, Duration age);
  // By their tops, with their refusals.
  Result<std::map<uint64_t, std::string>> full_trees_over(uint64_t directory, Duration age);
  Result<proto::LimitsNews> own_news();

  NameGroup& names_;
  std::map<uint32_t, News> news_;  // By group.
  std::unordered_map<uint64_t, Remembered> remembered_;
  std::set<uint64_t> refreshing_;
  std::map<uint32_t, Instant> silent_until_;
  bool has_told_something_ = false;
  Semaphore telling_;
  Threads refreshers_;
};

}  // namespace wick::directory
