// Elections. A member first holds a trial, which changes no term, so one that is cut off or slow disturbs
// nobody. While a member's promise to a leader lasts it ignores candidates, which makes the lease safe.
//
// No timer ends an election that is only waiting for disks. A member that is saving its vote takes no part in
// a trial, and a candidate still counts late votes while it holds one. So another election begins only once a
// majority has had its say in this one.
#include <utility>

#include "replica/raft/raft.h"
#include "replica/raft/succession.h"

namespace wick::replica {
namespace {

// Members campaign one after another, this far apart, so that votes are seldom split.
constexpr Duration kStagger = 20ms;
constexpr Duration kTrialTime = 40ms;
constexpr Duration kElectionTime = 120ms;
constexpr Duration kLongQuiet = 10s;

// `quiet` is by another member's clock. That may time a part of the wait for a lease, since `usable_part`
// allows for the fastest clock throughout.
Instant moment_before(Instant now, int64_t quiet) { return now - Duration(quiet); }

}  // namespace

void Raft::postpone_election(Instant earliest) {
  const auto order = [&](ServerId voter) { return place_in_succession(group_, voter, preferred_); };
  const auto ahead = std::ranges::count_if(log_.members().voters(), [&](ServerId voter) {
    return voter != last_leader_ && order(voter) < order(self_);
  });
  // The others heard the last heartbeat a little later or sooner than this member did.
  const Instant free = std::max(earliest, promised_until_ + 5ms);
  election_due_ = free + kStagger * ahead + random_up_to(kStagger / 4);
}

// After an outage the preferred leader goes first, once the promises of the returning members have run out.
// Anyone else would soon hand over to it, and every client would open two channels. A server that restarts
// within a failover must not lengthen that, nor may one that keeps restarting hold up the election for ever.
void Raft::note_return(ServerId server, Instant now) {
  if (last_leader_ != 0 && now - 2 * kPromise < last_backed_) return;
  if (last_return_ < last_backed_) returned_.clear();
  if (returned_.insert(server).second) last_return_ = now;
}

Instant Raft::election_due() const {
  const bool eligible =
      phase_ == Phase::recovered && role_ != Role::leader && !outnumbered() && !between_eras_;
  if (!eligible) return kNever;
  const bool gives_way = self_ != preferred_ && last_return_ > last_backed_;
  return gives_way ? std::max(election_due_, last_return_ + kPromise + kElectionTime) : election_due_;
}

void Raft::check_election(Instant now) {
  if (now < election_due()) return;
  if (!among(log_.members().voters(), self_) || given_up(self_)) return follow(term_, now);
  if (is_saving_vote() || (health_.stalled && role_ == Role::candidate))
    return postpone_election(now + kHeartbeat);
  if (health_.stalled) return follow(term_, now);
  campaign(Role::trial_candidate, now);
}

// The vote, or the request for votes, leaves only once the term has been saved.
void Raft::time_election_from_save(Instant now) {
  if (std::exchange(was_saving_vote_, is_saving_vote()) && !was_saving_vote_)
    election_due_ = std::max(election_due_, now + kElectionTime);
}

void Raft::campaign(Role role, Instant now, bool handed_over) {
  const bool trial = role == Role::trial_candidate;
  if (!trial || role_ != Role::candidate) {
    follow(trial ? term_ : term_ + kLeastTermStep + random_(), now);
    role_ = role;
    handed_over_ = handed_over;
  }
  (trial ? trial_votes_ : votes_) = {self_};
  Duration patience = kTrialTime;
  if (!trial) {
    observe_("elections");
    voted_for_ = self_;
    if (!handed_over) predecessor_ended_ = last_backed_;
    // Long links make slow elections, which must be left to finish.
    patience = kElectionTime * (1 << std::min(failed_elections_++, 4));
  }
  election_due_ = now + patience + random_up_to(patience);
  for (const ServerId voter : log_.members().voters()) {
    if (voter == self_) continue;
    VoteRequest& request = *(trial ? send(voter) : send_once_saved(voter)).mutable_vote_request();
    request.set_trial(trial);
    request.set_handed_over(handed_over);
    request.set_last_term(log_.last().term);
    request.set_last_index(log_.last().index);
  }
  count_votes(now);
}

void Raft::on_vote_request(ServerId from, uint64_t term, const VoteRequest& request, Instant now) {
  if (phase_ != Phase::recovered) return;
  if (!request.handed_over() && (role_ == Role::leader || now < promised_until_)) return;
  if (term < term_) {
    // The acknowledgement tells the candidate of the newer term.
    send_once_saved(from).mutable_ack();
    return;
  }
  if (term > term_) follow(term, now);
  if (Position{request.last_term(), request.last_index()} < log_.last()) return;
  if (request.trial()) {
    if (is_saving_vote()) return;
    // This member gives way to the other candidate, unless both are in a pre-vote and this one comes first.
    if (from < self_) trial_votes_.clear();
    if (role_ == Role::trial_candidate && from < self_) follow(term_, now);
    election_due_ = std::max(election_due_, now + kTrialTime);
  } else {
    if (voted_for_ != 0 && voted_for_ != from) return;
    voted_for_ = from;
    follow(term_, now);
    postpone_election(now + kElectionTime * (1 << std::min(failed_elections_++, 4)));
  }
  Vote& vote = *(request.trial() ? send(from) : send_once_saved(from)).mutable_vote();
  vote.set_trial(request.trial());
  vote.set_for_term(term);
  vote.set_quiet(std::min(now - last_backed_, kLongQuiet).count());
}

void Raft::on_vote(ServerId from, const Vote& vote, Instant now) {
  if (vote.for_term() != term_ || (vote.trial() ? trial_votes_.empty() : role_ != Role::candidate)) return;
  // Every earlier lease was backed by a majority, and so by one of this member's voters. Their answers
  // therefore bound when it began.
  if (!vote.trial() && !handed_over_) {
    predecessor_ended_ = std::max(predecessor_ended_, moment_before(now, vote.quiet()));
  }
  (vote.trial() ? trial_votes_ : votes_).insert(from);
  count_votes(now);
}

void Raft::count_votes(Instant now) {
  const auto are_most = [&](const std::set<ServerId>& votes) {
    return reached_by_majority(log_.members(), false, [&](ServerId voter) { return votes.contains(voter); });
  };
  if (role_ == Role::candidate && are_most(votes_)) return lead(now);
  if (are_most(trial_votes_)) campaign(Role::candidate, now);
}

void Raft::lead(Instant now) {
  role_ = Role::leader;
  leader_ = last_leader_ = self_;
  failed_elections_ = 0;
  votes_.clear();
  trial_votes_.clear();
  snapshot_source_ = 0;
  step_down_at_ = now + 4 * kPromise;
  lease_wanted_by_ = step_down_at_ + kLongestWithoutLease;
  track_members();
  LogEntry opening;
  opening.set_term(term_);
  // A group that is founded after a recovery may have had an earlier life, in what was given up.
  const bool is_founded_again = log_.last().term == 0 && log_.members().era() != 0;
  // The size is random, since the entries that are lost may have had a skip of their own.
  if (gone_back() || is_founded_again || owes_skip_)
    opening.set_skip((is_founded_again ? heirs_.first_skip : 0) + kLeastSkip + random_() % kLeastSkip);
  if (std::exchange(owes_skip_, false)) skipped_at_ = {term_, log_.last().index + 1};
  log_.append(std::move(opening));
  term_start_ = log_.last().index;
  count_acks();
}

void Raft::hand_over(ServerId successor, Duration quiet, Instant now) {
  observe_("hand_overs");
  follow(term_, now);
  postpone_election(now + kPromise);
  send(successor).mutable_hand_over()->set_quiet(std::min(quiet, kLongQuiet).count());
}

void Raft::skip_numbers(Instant now) {
  owes_skip_ = true;
  on_hand_over({}, now);
}

void Raft::on_hand_over(const HandOver& hand_over, Instant now) {
  if (phase_ != Phase::recovered || !among(log_.members().voters(), self_)) return;
  predecessor_ended_ = moment_before(now, hand_over.quiet());
  campaign(Role::candidate, now, true);
}

}  // namespace wick::replica
