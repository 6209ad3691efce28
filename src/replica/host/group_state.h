// What applying a group's log has made: the machines' keys and the stored replies. Every member that has
// applied the same entries has exactly the same state.
//
// Reading and applying may both wait for the disk, so readers share a lock that a change takes alone.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "replica/host/peers.pb.h"
#include "replica/host/reply_table.h"
#include "replica/host/warrants.h"
#include "replica/raft/log.h"
#include "replica/storage/batch.h"

namespace wick::replica {

inline constexpr uint32_t kStoreFormat = 2;
inline constexpr size_t kKeptCheckpoints = 16;

// What came of one entry.
struct Outcome {
  Result<std::string> result;
  std::vector<Topic> observed;
  std::vector<Topic> invalidated;
  bool repeated = false;  // The result is a stored reply.
};

// Blank, with index 0, if the store has nothing of the group.
Applied read_applied(SharedStore& store, GroupId group, StoreReader* snapshot = nullptr);
Terms read_terms(SharedStore& store, GroupId group, const Applied& applied);
// What every founder of a group starts from.
Applied first_state(std::span<const ServerId> founders, uint64_t era = 0);

class GroupState {
 public:
  GroupState(Loop& loop, SharedStore& store, GroupId group, const ReplicaLimits& limits);

  void add_machine(MachineId id, StateMachine& machine, Schema commands) {
    machines_[static_cast<uint32_t>(id)] = {&machine, commands};
  }
  // As `find_unknown`, for the command's machine and body.
  std::optional<std::string> find_unknown_in(const Command& command, ProtocolVersion version) const;

  Semaphore::Held share() { return lock_.acquire(); }
  Semaphore::Held lock();

  // These four need the lock.
  void load();
  // Switches to another generation of keys, or with a blank `applied`, to none.
  void replace(const Applied& applied);
  // The entries that follow those applied. It stops for good before one that this build does not wholly
  // understand.
  std::vector<Outcome> apply(std::span<const LogEntry> entries, Warrants& warrants);
  void mark_outvoted(uint64_t era);

  // Needs a share of the lock. Only a short read waits for others, since it holds up the group's changes.
  Batch view() { return {store_, prefix_, applied_, /*gathered_gets=*/4}; }
  // Until the next `load`.
  void withdraw() { applied_.Clear(); }

  const Applied& applied() const { return applied_; }
  bool blank() const { return applied_.index() == 0; }
  // Empty, or the part of the next entry that this build does not understand.
  const std::string& obstacle() const { return obstacle_; }
  bool is_outvoted(uint64_t era) const {
    return applied_.has_outvoted_in_era() && applied_.outvoted_in_era() == era;
  }
  // The latest since the last `load`, oldest first. Every member makes one at the same entries.
  const std::deque<Checkpoint>& checkpoints() const { return checkpoints_; }
  ReplyTable::Standing standing(const CallId& call) const { return replies_.standing(call, applied_); }
  bool is_overdrawn(uint32_t ip, Duration log_time) const {
    return replies_.is_overdrawn(ip, log_time, limits_);
  }

 private:
  struct Machine {
    StateMachine* runs = nullptr;
    Schema commands = nullptr;
  };

  // Returns the obstacle, if there is one.
  std::optional<std::string> decode(const LogEntry& entry, uint32_t version, Command& command) const;
  void digest_entry(Batch& batch, Applied& applied, bool is_checkpoint);
  Outcome execute(Batch& batch, const Applied& applied, const Command& command);
  Result<std::string> run_machine(Batch& batch, const Command& command);

  SharedStore& store_;
  GroupId group_;
  const ReplicaLimits& limits_;
  Semaphore lock_;
  ProtocolVersion newest_;
  std::map<uint32_t, Machine> machines_;
  Applied applied_;
  std::string prefix_;
  ReplyTable replies_;
  std::deque<Checkpoint> checkpoints_;
  std::string obstacle_;
  int64_t& repeated_;
};

}  // namespace wick::replica
