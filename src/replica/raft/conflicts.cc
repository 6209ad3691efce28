// Conflicts. Servers that all go back to old disks, or go on without the others, write a second history. Only
// the operator can say which one to keep, so no member ever erases a committed entry that the other lacks.
//
// Every message names its sender's committed position. A member that can tell that this is not in its own
// history says so, and each is then the other's *dissenter*, and is ignored. One whose dissenters are as many
// as a majority stops. A member that is no longer needed drops its copy only once the leader has said that it
// has those entries too.
#include "replica/raft/raft.h"

namespace wick::replica {

// A position that is merely ahead of this member may be of the same history.
bool Raft::contradicts(Position theirs, uint64_t their_term) const {
  if (log_.has_had(theirs)) return false;
  // A leader has every entry that has been committed in its own term or an earlier one.
  return theirs.index <= commit_ || theirs.term < committed().term ||
         (role_ == Role::leader && their_term <= term_);
}

bool Raft::agrees_with(ServerId server, Position theirs, uint64_t their_term) {
  if (log_.has_had(theirs)) dissenters_.erase(server);
  if (contradicts(theirs, their_term)) {
    if (dissenters_.insert(server).second) observe_("conflicts");
    send_verdict(server, theirs, false);
  }
  return !dissenters_.contains(server);
}

// Copies of other servers may run beside their originals, so a member that has a leader goes on.
bool Raft::outnumbered() const {
  const bool is_led = leader_ != 0 && leader_ != self_ && !dissenters_.contains(leader_);
  return !is_led && 2 * std::ssize(dissenters_) > log_.members().voters_size();
}

void Raft::send_verdict(ServerId to, Position theirs, bool held) {
  Verdict& verdict = *send(to).mutable_verdict();
  verdict.set_term(theirs.term);
  verdict.set_index(theirs.index);
  verdict.set_held(held);
}

void Raft::on_verdict(ServerId from, const Verdict& verdict, Instant now) {
  const Position judged{verdict.term(), verdict.index()};
  // It may be about a disk that this server no longer has.
  if (judged.index > commit_ || !log_.has_had(judged)) return;
  if (!verdict.held()) {
    if (dissenters_.insert(from).second) observe_("conflicts");
    return;
  }
  // News that is older than this member's log is ignored, since it may have joined again meanwhile.
  if (log_.blank() || judged != committed() || leaving_at_ < log_.last()) return;
  left_at_ = std::max(left_at_, leaving_at_);
  forget(now);
}

void Raft::leave(ServerId leader, Position committed, Instant now) {
  if (committed < log_.last()) return;
  if (log_.blank()) {
    if (phase_ != Phase::dormant) forget(now);
    return;
  }
  leaving_at_ = committed;
  send(leader).set_wants_verdict(true);
}

}  // namespace wick::replica
