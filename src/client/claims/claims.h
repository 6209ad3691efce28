// All the claims of one node: answers their recalls, and batches the calls that confirm and release them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "client/claims/claim.h"
#include "platform/clock_stops.h"
#include "protocol/claim.wick.h"

namespace wick {

class Claims : private proto::ClaimHolderService {
 public:
  explicit Claims(Session& session);

  // Blocks until the claim is known to be held now, or has ended.
  Result<void> confirm_held(uint64_t id, Instant deadline);
  // The latest era in which all of these are known to have been on record.
  uint64_t era_of(const std::set<uint64_t>& ids) const;
  // Asks the servers whether a recovery has kept the claim, and blocks.
  Result<bool> has_survived(uint64_t id);
  // Blocks briefly while releases are on their way, so that nobody has to wait for a node that has left.
  void leave();

 private:
  friend class Claim;

  void add(Claim& claim);
  void remove(const Claim& claim) { claims_.erase(claim.id()); }
  // Starts serving recalls at its first use.
  const Port& port();

  Result<void> release(GroupId group, std::span<const uint64_t> ids, Instant deadline);
  void release_soon(GroupId group, uint64_t id);
  void send_releases(GroupId group);

  void keep_in_touch();
  void doubt_all();
  void confirm_soon(uint64_t claimant, GroupId group);
  Result<void> confirm(uint64_t claimant, GroupId group);

  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::RecallReply> recall(Call& call, const proto::RecallRequest& request) override;

  Session& session_;
  std::map<uint64_t, Claim*> claims_;
  // The claims to release. A thread runs for each group in this map.
  std::map<GroupId, std::set<uint64_t>> releasing_;
  // The pairs of claimant and group for which a thread is confirming claims.
  std::set<std::pair<uint64_t, GroupId>> confirming_;
  bool in_touch_ = false;  // Whether `keep_in_touch` is running.
  Signal confirmed_;
  Signal released_;
  std::optional<Server> server_;
  ClockStopWatch clock_stops_;
  Threads threads_;
};

}  // namespace wick
