// A processor's part in the pool: it says that it is alive, runs what it is told to, and keeps each result
// until the run service has recorded it.
//
// An attempt starts at most once because a slot accepts only epochs above all that it has been told about.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/cluster.h"
#include "protocol/process.wick.h"
#include "servers/process/fenced_spawns.h"
#include "servers/process/log_shipper.h"
#include "servers/process/objects.h"

namespace wick::process {

class PoolMember {
 public:
  PoolMember(Session& session, Objects& objects, const Capability& pool_pass, proto::Boot boot);

  // What is prepared and not started soon is dropped.
  Result<void> prepare(const proto::Launch& launch);
  Result<void> start(const proto::Launch& launch);
  Result<void> stop(const proto::Fence& fence);
  // Blocks briefly.
  void leave();

  const std::string& waiting_for() const { return waiting_for_; }
  uint64_t highest_epoch() const { return std::max(highest_epoch_, spawns_.highest_epoch()); }
  FencedSpawns& spawns() { return spawns_; }
  bool leaving() const { return leaving_; }
  std::optional<GroupId> cut_off_from() const { return cut_off_from_; }
  // Whether the group's leader answers far sooner than one that counts as out of reach. Blocks.
  bool reaches_promptly(uint32_t group);
  bool network_allowed() const { return network_allowed_; }

 private:
  struct SavedLog {
    proto::Log summary;
    std::shared_ptr<void> hold;  // On its file.
  };

  struct Assignment {
    proto::Fence fence;
    std::shared_ptr<Process> process;
    Instant began;
    bool holds_units = false;
    bool given_up = false;
    std::map<Stream, SavedLog> saved_logs = {};
  };

  struct Prepared {
    uint64_t epoch = 0;
    Instant at;
    std::shared_ptr<Process> process;
  };

  Result<void> check(const proto::Fence& fence) const;
  std::shared_ptr<Process> process_for(const proto::Launch& launch);
  // False if the slot has already been told about this epoch or a later one.
  Result<bool> claim_slot(const proto::Fence& fence);
  // With `units_end`, the attempt renews its units, and has them until then.
  void follow(const proto::Fence& fence, std::shared_ptr<Process> process, bool holds_units = false,
              std::optional<Instant> units_end = std::nullopt);
  void report_again(const proto::Fence& fence);
  void wait_within_lease(Process& process);
  Result<Instant> renew_units(const proto::Fence& fence, Instant deadline);
  void wait_while_renewing(const Assignment& attempt, Instant units_end);
  void give_up(uint64_t epoch);
  void report(Assignment& attempt);
  Result<void> save_long_logs(Assignment& attempt);

  Result<void> send_pieces(proto::LogPieces pieces);

  bool reaches(GroupId group, Instant deadline);
  void watch_leaders();
  void keep_pulsing();
  Result<void> pulse(Instant deadline);
  Result<Via> to_run_service(Instant deadline);

  Session& session_;
  Loop& loop_;
  Objects& objects_;
  Capability pool_pass_;
  proto::Boot boot_;
  std::map<uint32_t, uint64_t> slot_epochs_;
  uint64_t highest_epoch_ = 0;
  std::map<uint64_t, Assignment> attempts_;  // By epoch.
  std::map<uint32_t, Prepared> prepared_;    // By slot.
  std::string waiting_for_ = "the run service to answer";
  Instant last_failed_pulse_;
  Instant last_answered_pulse_;  // When the last pulse that got an answer was sent.
  bool network_allowed_ = false;
  bool leaving_ = false;
  std::optional<GroupId> cut_off_from_;  // As in `Prepared`.
  FencedSpawns spawns_{session_, objects_, pool_pass_, boot_};
  LogShipper shipper_;
  Threads reporters_;
  Threads pulser_;
};

}  // namespace wick::process
