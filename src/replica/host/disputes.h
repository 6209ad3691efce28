// What a group does about a caller whose point it lacks. Either the servers have gone back in time, or the
// caller has been to a copy of them. So it is refused, until the operator recovers the servers or excuses it.
//
// Everybody else is refused too, unless the point is plainly from a history that ran beside this one. That
// rests on the servers' clocks, but decides only who else gets an error.
#pragma once

#include <string>

#include "replica/host/proposals.h"

namespace wick::replica {

// Says who has seen what, and what to do about it.
std::string describe_dispute(uint32_t witness_ip);

class Disputes final : public StateMachine {
 public:
  Disputes(MemberContext& host, const Raft& raft, GroupState& state, Proposals& proposals, GroupId group);

  // These three are for the leader. The point follows everything that has been applied.
  std::optional<Point> point_for(const Call& call);
  // `not_here` if the call must wait. It may block.
  Result<void> admit(const Call& call);
  Result<void> excuse(uint32_t witness_ip);

  // Any member may be asked, though one that is behind lacks what the group has.
  bool lacks(const Point& point, uint32_t witness_ip) const;
  // Those that have stopped the cluster.
  std::span<const Testimony* const> open() const;

  Result<std::string> apply(Transaction& transaction, std::string_view command) override;
  void reload(View& view) override;

 private:
  uint64_t seal_of(const Point& point) const;
  bool is_given_up(const Point& point) const;
  bool may_have_lost(const Point& point) const;
  Result<void> commit(DisputeRecord change);
  std::unexpected<Error> refuse(uint32_t witness_ip) const;

  MemberContext& host_;
  const Raft& raft_;
  GroupState& state_;
  Proposals& proposals_;
  Secret key_;
  Point point_;
  DisputeRecord record_;  // It counts only in its own era.
};

}  // namespace wick::replica
