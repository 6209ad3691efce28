// A member's time as its group's leader, and the leases and warrants that last no longer than that.
//
// A member that Raft has elected is *serving* once it has applied all the entries of earlier terms. It is
// *leading* while it also holds the leader's lease, and only then may it answer from its own state.
#pragma once

#include "platform/clock_stops.h"
#include "replica/host/leader_news.h"
#include "replica/host/warrants.h"
#include "replica/leases/lease_table.h"

namespace wick::replica {

class Tenure {
 public:
  Tenure(Loop& loop, const Raft& raft, LeaderNews& news)
      : loop_(loop), raft_(raft), news_(news), leases_(loop), warrants_(loop), changed_(loop) {}

  // The term that is being served, or 0 between tenures.
  uint64_t term() const { return term_; }
  bool serving() const { return raft_.role() == Raft::Role::leader && raft_.term() == term_; }
  bool leading() const {
    return serving() && loop_.now() < raft_.lease_end() &&
           ClockStops::of(loop_).ran_since(raft_.lease_end() - kLease);
  }
  // Blocks briefly during an election. Gives `not_here` unless this member is then leading.
  Result<void> await_leading();
  std::unexpected<Error> not_here() const { return news_.not_here(); }

  // `log_time` is that of the last entry applied.
  void begin(Duration log_time);
  void end();

  // Log time runs only while a leader serves.
  void tick(Duration running) {
    if (serving()) log_time_ += running;
  }
  Duration log_time() const { return log_time_; }

  LeaseTable& leases() { return leases_; }
  Warrants& warrants() { return warrants_; }
  // Notified when the leadership or the lease changes, or a hand-over makes progress.
  Signal& changed() { return changed_; }

 private:
  Loop& loop_;
  const Raft& raft_;
  LeaderNews& news_;
  uint64_t term_ = 0;
  Duration log_time_{};
  LeaseTable leases_;
  Warrants warrants_;
  Signal changed_;
};

}  // namespace wick::replica
