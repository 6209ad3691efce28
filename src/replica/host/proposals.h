// The entries that a leader has put in its log, and the threads that wait for them to be applied.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "replica/host/group_state.h"
#include "replica/host/log_retention.h"
#include "replica/host/tenure.h"
#include "replica/host/write_brake.h"

namespace wick::replica {

// For a change that a later leader may or may not commit.
std::unexpected<Error> leadership_lost();

class Proposals {
 public:
  // `advance` is called after each change to `raft`.
  Proposals(Loop& loop, Raft& raft, const GroupState& state, const LogRetention& retention, Tenure& tenure,
            const ClusterVersion& version, std::function<void()> advance);

  // Blocks until the command has been applied, and the caches that it outdates have been dropped.
  Result<Outcome> propose(Command command, const CommitOptions& options);
  // Logs the time alone. Nobody waits for that entry.
  void propose_time();
  // The log time since the last proposal.
  Duration idle_for() const { return tenure_.log_time() - last_proposed_; }

  void on_tenure_begun() { last_proposed_ = tenure_.log_time(); }
  // For each entry that is applied during the tenure.
  void deliver(uint64_t index, Outcome outcome);
  // Ends every wait with `leadership_lost`.
  void abandon();

  // New proposals wait from `hold` until `resume`, so that a successor can catch up.
  void hold();
  void resume();
  bool held() const { return intake_ == Intake::held; }
  bool all_answered() const { return unanswered_ == 0; }

 private:
  enum class Intake : uint8_t { open, held };

  struct Waiter {
    uint64_t changer = 0;
    Signal done;
    std::optional<Outcome> outcome;
  };

  // The version at which the next entry will be applied, at least.
  ProtocolVersion next_version() const;
  void add_heading(Command& command);

  Loop& loop_;
  Raft& raft_;
  const GroupState& state_;
  const LogRetention& retention_;
  Tenure& tenure_;
  const ClusterVersion& version_;
  std::function<void()> advance_;
  WriteBrake brake_{retention_.usual_allowance()};
  Intake intake_ = Intake::open;
  Instant started_ = loop_.now();
  Duration last_proposed_{};
  std::map<uint64_t, Waiter*> unapplied_;  // By log index.
  size_t unanswered_ = 0;                  // Those, and the applied ones that still wait for caches.
  int64_t& commits_;
};

}  // namespace wick::replica
