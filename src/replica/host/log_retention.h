// How much of its log a member keeps after applying it, so that others can catch up without a snapshot.
#pragma once

#include "replica/host/log_archive.h"
#include "replica/host/member_context.h"
#include "replica/raft/raft.h"

namespace wick::replica {

class LogRetention {
 public:
  LogRetention(const MemberContext& host, Raft& raft, LogArchive& archive)
      : host_(host), raft_(raft), archive_(archive) {}

  // Sets the allowance afresh, and drops the applied entries that exceed it. Those that somebody lacks are
  // archived.
  void trim(uint64_t applied, Instant now);
  uint64_t allowance() const { return allowance_; }
  uint64_t usual_allowance() const { return host_.limits.kept_log_bytes; }
  bool awaits_laggard(Instant now) const;
  // Whether any member that answers is behind, even one that is between two copies.
  bool has_laggard(Instant now) const;

 private:
  bool lags(const Raft::Follower& follower, Instant now) const;

  const MemberContext& host_;
  Raft& raft_;
  LogArchive& archive_;
  uint64_t allowance_ = host_.limits.kept_log_bytes;
};

}  // namespace wick::replica
