// The follower's side of the log. Heartbeats are acknowledged at once, so a slow disk costs the leader no
// lease; entries are acknowledged once they are synced.
#include "replica/raft/raft.h"

namespace wick::replica {
namespace {

constexpr size_t kMostEarlyAppends = 16;
// Reached only if applying has stalled; the leader sends the refused entries again.
constexpr uint64_t kMostLogBytes = 64 << 20;

}  // namespace

void Raft::on_append(ServerId from, const Append& append, Instant now) {
  WICK_CHECK(role_ != Role::leader);
  if (leader_ != from) {
    follow(term_, now);
    leader_ = last_leader_ = from;
    leader_sent_ = 0;
    leader_round_ = 0;
    failed_elections_ = 0;
  }
  last_backed_ = now;
  promised_until_ = now + kPromise;
  postpone_election(now);
  give_up_source_at_ = now + kPromise;
  leader_sent_ = std::max(leader_sent_, append.sent());
  leader_round_ = append.round();
  held_by_all_ = append.held_by_all();
  if (!append.entries().empty() && log_.bytes_after(log_.base().index) > kMostLogBytes) return;

  if (accept_from_leader(append)) {
    snapshot_source_ = 0;
    while (!early_.empty() && early_.begin()->first <= matched_) {
      accept_from_leader(early_.extract(early_.begin()).mapped());
    }
    if (append.entries().empty() || matched_ <= durable_) ack_due_ = true;
    return finish_if_caught_up(now);
  }
  // An append that has overtaken another is kept, since the kernel is most likely resending the earlier one.
  // If not, the next heartbeat shows the gap.
  if (matched_ > 0 && !append.entries().empty() && early_.size() < kMostEarlyAppends) {
    early_[append.previous_index()] = append;
    return observe_("appends_overtaken");
  }
  if (append.oldest()) {
    snapshot_source_ = from;
    return send_ack(Ack::NEEDS_SNAPSHOT, 0);
  }
  send_ack(Ack::MISMATCHED, last_possible_match(append.previous_index()));
}

bool Raft::accept_from_leader(const Append& append) {
  const std::optional<uint64_t> matched = accept(append);
  // A leader has every committed entry.
  if (matched) matched_ = std::max({matched_, *matched, commit_});
  return matched.has_value();
}

// The last index at which the sender's log is now known to match, or nothing if the entries do not fit.
std::optional<uint64_t> Raft::accept(const Append& append) {
  uint64_t index = append.previous_index();
  if (!log_.has_had({append.previous_term(), index})) return std::nullopt;
  for (const LogEntry& entry : append.entries()) {
    ++index;
    if (log_.has_had({entry.term(), index})) continue;
    if (index <= commit_) return std::nullopt;
    if (index <= log_.last().index) {
      observe_("logs_truncated");
      log_.truncate_after(index - 1);
      written_ = std::min(written_, index - 1);
      durable_ = std::min(durable_, index - 1);
    }
    log_.append(entry);
  }
  advance_commit(std::min(append.commit(), index));
  return index;
}

// Skips the whole of a conflicting term, to save round trips.
uint64_t Raft::last_possible_match(uint64_t mismatch) const {
  if (mismatch > log_.last().index) return log_.last().index;
  uint64_t index = std::max(mismatch, commit_);
  const uint64_t term = log_.term_at(index);
  while (index > commit_ && log_.term_at(index) == term) --index;
  return index;
}

void Raft::send_ack(Ack::Kind kind, uint64_t index) {
  const bool term_saved = durable_term_ == term_;
  if (kind == Ack::MATCHED) {
    if (!term_saved) return;
    ack_due_ = false;
    acked_ = index;
  }
  Ack& ack = *(term_saved ? send(leader_) : send_once_saved(leader_)).mutable_ack();
  ack.set_kind(kind);
  ack.set_index(index);
  ack.set_sent(leader_sent_);
  ack.set_round(leader_round_);
  ack.set_recovered(phase_ == Phase::recovered);
  ack.set_stalled(health_.stalled);
  ack.set_full(health_.full);
  ack.set_slow(health_.slow);
  ack.set_copying(health_.copying);
  ack.set_unheard(health_.unheard);
}

}  // namespace wick::replica
