// What holds of one member after every step. These are checked in production too: a member that has broken
// one could lose acknowledged changes, while one that stops costs only a failover.
#include "replica/raft/raft.h"

namespace wick::replica {

void Raft::check_invariants() {
  const Position last = log_.last();
  WICK_CHECK(log_.base().index <= commit_ && commit_ <= last.index);
  WICK_CHECK(durable_ <= written_ && written_ <= last.index);
  WICK_CHECK(last.term <= term_ && durable_term_ <= term_);
  WICK_CHECK(matched_ <= last.index);

  // Terms only rise, and a term's vote is given once. The end of a recovery marks it as spent.
  WICK_CHECK(term_ >= checked_term_);
  WICK_CHECK(term_ > checked_term_ || checked_vote_ == 0 || voted_for_ == checked_vote_ ||
             voted_for_ == self_);
  // A committed entry is never taken back or replaced.
  WICK_CHECK(commit_ >= checked_commit_.index);
  WICK_CHECK(log_.has_had(checked_commit_));

  WICK_CHECK(role_ == Role::follower || phase_ == Phase::recovered);
  WICK_CHECK((role_ == Role::leader) == (leader_ == self_));
  if (role_ == Role::leader) {
    WICK_CHECK(voted_for_ == self_ && last.term == term_);
    for (const auto& [server, follower] : followers_)
      WICK_CHECK(server != self_ && follower.match < follower.next && follower.next <= last.index + 1);
  } else {
    WICK_CHECK(followers_.empty() && lease_end_ == kLongAgo);
  }

  checked_term_ = term_;
  checked_vote_ = voted_for_;
  checked_commit_ = committed();
}

}  // namespace wick::replica
