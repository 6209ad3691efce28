// The operator's side of a recovery: it finds the servers that were named, works out what going on from their
// data would give up, and then makes them the heirs of a new era. See eras.h.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/cluster.h"
#include "replica/host/peers.wick.h"

namespace wick::replica {

struct RecoveryPlan {
  struct Group {
    GroupId id = 0;
    std::string source;  // The server with the newest copy. Empty if there is none that it can go on from.
    // Every majority of its members includes a sound copy among these, so no acknowledged change is missing.
    bool whole = false;
    int64_t wall_time = 0;  // It has the changes until then. 0 if that is unknown.
  };
  struct LeftOut {
    std::string name;
    bool running = false;
  };

  std::vector<Group> groups;
  std::vector<LeftOut> left_out;
  // The heirs that started with old data, and the time of that; 0 for a blank one. The newest copy of a group
  // may name files whose bytes only these had.
  std::map<std::string, int64_t> old_heirs;
  std::map<uint32_t, int64_t> witnesses;  // By address: the time of a missing change that each has seen.
  Era era;
};

class RecoveryPlanner {
 public:
  // `known` need only lead to one server that runs, since the servers tell of each other.
  RecoveryPlanner(Kernel& kernel, const ClusterKeys& keys, std::span<const proto::ServerRecord> known);

  // It changes nothing. It waits for every one of these servers, and refuses those whose histories differ.
  Result<RecoveryPlan> plan(std::span<const std::string> names, Instant deadline);
  // Blocks until every group has a leader.
  Result<void> carry_out(const RecoveryPlan& plan, Instant deadline);
  // Blocks until every group has excused the points that this machine has so far. The servers go on running.
  Result<void> excuse(uint32_t witness_ip, Instant deadline);

 private:
  struct Found {
    proto::ServerRecord record;
    std::optional<Holdings> holdings;  // Once it has answered.
    uint64_t witnessed = 0;            // The most progress that another knew of before it was asked.

    // It may not have heard of that yet.
    bool is_behind() const { return holdings->has_testimony() && holdings->progress() < witnessed; }
  };

  void learn(const proto::ServerRecord& record, ServerId told_by = 0);
  void survey();
  const Found* running(const std::string& name) const;
  Result<std::vector<const Found*>> await_all(std::span<const std::string> names, Instant deadline);
  Result<void> compare_progress(std::span<const Found* const> heirs, Instant deadline);
  Result<RecoveryPlan::Group> plan_group(GroupId group, std::span<const Found* const> heirs,
                                         Instant deadline);
  static void note_doubts(RecoveryPlan& plan, std::span<const Found* const> heirs);
  Result<void> check_histories(const RecoveryPlan& plan, bool has_begun, Instant deadline);
  void tell_those_left_out(const Era& era);
  Result<Holdings> ask(const proto::ServerRecord& server, const HoldingsQuery& query, Instant deadline);

  Kernel& kernel_;
  Capability pass_;
  std::map<ServerId, Found> servers_;
};

}  // namespace wick::replica
