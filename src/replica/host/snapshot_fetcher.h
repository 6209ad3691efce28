// Whenever a member has fallen too far behind for the log in memory, this copies the entries that it lacks
// from another server, or failing that the group's whole state. It also erases the keys that a copy has left
// unused. One thread does both, so that erasing never meets a copy in progress.
#pragma once

#include <functional>

#include "replica/host/group_state.h"
#include "replica/host/log_spool.h"
#include "replica/host/member_context.h"
#include "replica/raft/raft.h"

namespace wick::replica {

class SnapshotFetcher {
 public:
  // `restored` is called after a snapshot has changed `raft`.
  SnapshotFetcher(MemberContext& context, GroupId group, Raft& raft, GroupState& state,
                  std::function<void()> restored);

  // Runs until it is cancelled.
  void run();
  // Call it when `raft` may have come to want a snapshot.
  void check();
  // Call it when the state has been dropped, so that its keys are erased.
  void sweep_soon();

  // False while it is only waiting for its turn to copy.
  bool copying() const { return copying_; }

 private:
  uint32_t free_generation() const;
  Result<void> catch_up(ServerId source);
  Result<void> replay(ServerId source, const std::function<bool()>& is_needless);
  Result<void> install(ServerId source, const std::function<bool()>& is_needless);
  // Needs the state's lock.
  void finish(LogSpool& spool, uint64_t source_term, const std::function<bool()>& is_needless);

  MemberContext& context_;
  GroupId group_;
  Raft& raft_;
  GroupState& state_;
  std::function<void()> restored_;
  bool copying_ = false;
  bool needs_sweep_ = true;
  Signal has_work_;
};

}  // namespace wick::replica
