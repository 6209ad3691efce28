// Applies a group's committed entries to its state, in batches, and drops the state once the member has left.
#pragma once

#include <functional>
#include <vector>

#include "replica/host/snapshot_fetcher.h"

namespace wick::replica {

class Applier {
 public:
  // It is given the log index of a batch's first entry, and is called while the state is still locked.
  using OnApplied = std::function<void(uint64_t first, std::vector<Outcome> outcomes)>;

  Applier(Loop& loop, const Raft& raft, GroupState& state, Warrants& warrants, SnapshotFetcher& snapshots,
          OnApplied on_applied);

  // Runs until it is cancelled.
  void run();
  // Call it when there may be entries to apply.
  void wake();

 private:
  uint64_t applied() const { return state_.applied().index(); }
  bool can_apply() const { return raft_.commit() > applied() && state_.obstacle().empty(); }
  void apply_batch();

  Loop& loop_;
  const Raft& raft_;
  GroupState& state_;
  Warrants& warrants_;
  SnapshotFetcher& snapshots_;
  OnApplied on_applied_;
  Signal applicable_;
};

}  // namespace wick::replica
