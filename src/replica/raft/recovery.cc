// Recovery. A disk cannot tell that it is old, so after every start a member makes sure that it knows all it
// may ever have promised, before it votes or acknowledges anything again.
//
//   numbering    It asks a majority of the other voters which lives of its own they have seen, and takes a
//                higher number.
//   announcing   It asks them again. Each saves the new number before it answers, and passes it on in every
//                message, so whoever holds a vote or acknowledgement from an earlier life drops it before it
//                can complete a majority with them.
//   catching_up  It copies the most up-to-date log among the answers, from a leader if there is one.
//
// Members answer from their disks while they recover themselves, but the answer of one whose disk is blank,
// or is known to be old, does not count. A member with no state is dormant until another writes to it.
//
// A member with a baton has lost nothing, so if too few others answer, it counts itself towards both
// majorities.
#include <tuple>
#include <utility>

#include "replica/raft/raft.h"

namespace wick::replica {
namespace {

// The others get this long to answer first, since any of them may have evidence against the disk.
constexpr Duration kWaitDespiteBaton = 500ms;
// A life without a baton begins a new series of numbers. So it is later than any that the baton's holder has
// taken, announced or not.
constexpr uint32_t kLivesInSeries = 256;

Position last_of(const Answer& answer) { return {answer.last_term(), answer.last_index()}; }

}  // namespace

void Raft::begin_round(Phase phase, Instant now) {
  phase_ = phase;
  ++nonce_;
  if (phase == Phase::announcing) {
    life_ = lives_[self_] +=
        counts_self_from_ != kNever ? 1 : kLivesInSeries - lives_[self_] % kLivesInSeries;
    state_changed_ = true;
  }
  for (auto& [server, answered] : answers_) {
    answered.reset();
    inquire(server);
  }
  count_answers(now);
}

void Raft::leave_era(Instant now) {
  between_eras_ = true;
  follow(term_, now);
}

void Raft::enter_era(Heirs heirs, bool vouched_for, Instant now) {
  between_eras_ = false;
  heirs_ = std::move(heirs);
  dissenters_.clear();
  follow(term_, now);
  // The group may go back to before this member left it, and then needs it as it would a blank one.
  state_changed_ |= std::exchange(left_at_, {}).index != 0;
  leaving_at_ = {};
  if (vouched_for) {
    trusted_ = beyond_doubt_ = state_changed_ = true;
    outdated_ = false;
  }
  if (vouched_for || phase_ != Phase::dormant) begin_round(Phase::numbering, now);
}

bool Raft::is_given_up(const Members& members, ServerId server) const {
  return expelled_.contains(server) || (has_gone_back(members) && !among(heirs_.servers, server));
}

void Raft::meet(ServerId server, Instant now) {
  if (server == self_) return;
  if (phase_ == Phase::dormant) begin_round(Phase::numbering, now);
  if (answers_.try_emplace(server).second) inquire(server);
}

void Raft::inquire(ServerId server) { send_once_saved(server).mutable_inquiry()->set_nonce(nonce_); }

void Raft::continue_recovery(Instant now) {
  if (phase_ == Phase::dormant) return;
  if (phase_ != Phase::catching_up) {
    // Those who have answered are asked too, since the members may have changed meanwhile.
    for (const auto& [server, answered] : answers_) inquire(server);
    return count_answers(now);
  }
  if (now < promised_until_ && leader_ != 0) return;
  if (leader_ != 0) follow(term_, now);
  if (snapshot_source_ != 0) give_up_source_at_ = now + 2 * kPromise;
  // The source has died, or no longer has that log.
  if (now >= give_up_source_at_ + kPromise) return begin_round(Phase::announcing, now);
  send(source_).mutable_fetch()->set_after(fetch_after_);
}

void Raft::take_baton(Instant now) {
  if (trusted_ && !beyond_doubt_) counts_self_from_ = now + kWaitDespiteBaton;
}

// Until the first life of a series has been announced, a copy of this disk could take the same number
// unnoticed.
bool Raft::has_baton() const {
  if (phase_ == Phase::recovered) return true;
  const bool within_series = phase_ == Phase::announcing && life_ % kLivesInSeries != 0;
  return trusted_ && counts_self_from_ != kNever &&
         (life_ == 0 || within_series || phase_ == Phase::catching_up);
}

void Raft::distrust_disk() {
  counts_self_from_ = kNever;
  if (beyond_doubt_ || !trusted_) return;
  observe_("old_disks");
  trusted_ = false;
  outdated_ = state_changed_ = true;
}

Answer Raft::own_answer() const {
  Answer answer;
  answer.set_trusted(trusted_);
  answer.set_recovered(phase_ == Phase::recovered);
  answer.set_last_term(log_.last().term);
  answer.set_last_index(log_.last().index);
  answer.set_commit(commit_);
  *answer.mutable_members() = log_.members();
  if (changing_members()) *answer.mutable_outgoing() = log_.earlier_members();
  return answer;
}

void Raft::on_answer(ServerId from, const Answer& answer, uint32_t life, Instant now) {
  answers_[from] = Answered{answer, life};
  for (const ServerId voter : answer.members().voters()) meet(voter, now);
  count_answers(now);
}

bool Raft::counts(ServerId server) const {
  const auto found = answers_.find(server);
  if (found == answers_.end() || !found->second || !found->second->answer.trusted()) return false;
  // A peer that has restarted since it answered may have forgotten this member's new number.
  return phase_ == Phase::numbering || found->second->life >= life_of(server);
}

bool Raft::heard_from_most(const Members& members, bool counting_self) const {
  int asked = 0;
  int heard = 0;
  for (const ServerId voter : members.voters()) {
    if ((voter == self_ && !counting_self) || is_given_up(members, voter)) continue;
    ++asked;
    heard += voter == self_ || counts(voter) ? 1 : 0;
  }
  return asked == 0 || heard > asked / 2;
}

// Nobody can make good what it has lost, so only the operator can say that it should go on.
bool Raft::is_alone_with_bad_data(const Members& members) const {
  const auto is_other = [&](ServerId voter) { return voter != self_ && !is_given_up(members, voter); };
  return !trusted_ && among(members.voters(), self_) && std::ranges::none_of(members.voters(), is_other);
}

// With this disk bad, one more that is old could hide an entry from a bare majority. A member that has
// recovered is not old, and otherwise only hearing from all the others is sure to reach a sound holder.
bool Raft::heard_enough_for_a_bad_disk(const Members& members) const {
  int others = 0;
  int heard = 0;
  for (const ServerId voter : members.voters()) {
    if (voter == self_ || is_given_up(members, voter)) continue;
    ++others;
    const auto found = answers_.find(voter);
    if (found == answers_.end() || !found->second) continue;
    const Answer& answer = found->second->answer;
    heard += counts(voter) || !answer.trusted() ? 1 : 0;
  }
  return heard == others || most_have_recovered(members);
}

bool Raft::most_have_recovered(const Members& members) const {
  int others = 0;
  int recovered = 0;
  for (const ServerId voter : members.voters()) {
    if (voter == self_ || is_given_up(members, voter)) continue;
    ++others;
    recovered += counts(voter) && answers_.at(voter)->answer.recovered() ? 1 : 0;
  }
  return recovered > others / 2;
}

// It asks those that it has not asked yet. If one with a later log does not count yet, that recovers first.
bool Raft::no_heir_has_a_later_log(Position best, Instant now) {
  for (const ServerId server : heirs_.servers) meet(server, now);
  return std::ranges::all_of(heirs_.servers, [&](ServerId server) {
    if (server == self_) return true;
    const std::optional<Answered>& answered = answers_.at(server);
    return answered && last_of(answered->answer) <= best;
  });
}

std::set<ServerId> Raft::unanswered() const {
  std::set<ServerId> servers;
  for (const auto& [server, answered] : answers_) {
    if (!counts(server) && !given_up(server)) servers.insert(server);
  }
  return servers;
}

void Raft::count_answers(Instant now) {
  // The best log also says who the members are, since this one's own idea of them may be old.
  Answer best = own_answer();
  source_ = self_;
  for (const auto& [server, answered] : answers_) {
    if (!counts(server)) continue;
    const Answer& answer = answered->answer;
    if (std::tuple(last_of(answer), answer.commit()) <= std::tuple(last_of(best), best.commit())) continue;
    best = answer;
    source_ = server;
  }
  if (best.members().voters().empty()) return;
  if (is_alone_with_bad_data(best.members())) return;
  for (const ServerId voter : best.members().voters()) meet(voter, now);
  for (const ServerId voter : best.outgoing().voters()) meet(voter, now);
  // Lost changes may have moved the group, so an heir that this log does not name can have a later one.
  const bool gone_back = has_gone_back(best.has_outgoing() ? best.outgoing() : best.members());
  if (gone_back && !most_have_recovered(best.members()) && !no_heir_has_a_later_log(last_of(best), now))
    return;
  const bool counting_self = trusted_ && now >= counts_self_from_ && !gone_back;
  if (!heard_from_most(best.members(), counting_self) || !heard_from_most(best.outgoing(), counting_self))
    return;
  if (!trusted_ && !heard_enough_for_a_bad_disk(best.members())) return;

  // When this member left, it erased what it had promised. So it must never rejoin the group as it was before
  // then.
  if (last_of(best) < left_at_) return;
  if (!is_member(best.members(), self_) && !is_member(best.outgoing(), self_)) {
    if (log_.blank()) forget(now);
    return;
  }
  if (phase_ == Phase::numbering) return begin_round(Phase::announcing, now);
  phase_ = Phase::catching_up;
  target_ = last_of(best);
  fetch_after_ = log_.last().index;
  give_up_source_at_ = now + kPromise;
  if (log_.last() < target_) observe_("recoveries_behind");
  finish_if_caught_up(now);
}

void Raft::on_fetch(ServerId from, const Fetch& fetch) {
  if (log_.blank()) return;
  // A number that is still being saved must not leave, or after a crash it would make this disk look old.
  Copy& copy = *(phase_ == Phase::announcing ? send_once_saved(from) : send(from)).mutable_copy();
  fill(*copy.mutable_append(), std::clamp(fetch.after(), log_.base().index, log_.last().index), true);
  copy.set_last_term(log_.last().term);
  copy.set_last_index(log_.last().index);
}

void Raft::on_copy(ServerId from, const Copy& copy, Instant now) {
  if (phase_ != Phase::catching_up || leader_ != 0 || from != source_) return;
  if (Position{copy.last_term(), copy.last_index()} < target_) return;
  observe_("logs_fetched");
  const uint64_t asked = fetch_after_;
  if (const std::optional<uint64_t> matched = accept(copy.append())) {
    fetch_after_ = *matched;
  } else if (copy.append().oldest()) {
    snapshot_source_ = from;
  } else {
    fetch_after_ = last_possible_match(copy.append().previous_index());
  }
  finish_if_caught_up(now);
  if (phase_ != Phase::catching_up || fetch_after_ == asked) return;
  give_up_source_at_ = now + kPromise;
  send(source_).mutable_fetch()->set_after(fetch_after_);
}

// Any log that is at least as up to date as the target has every committed entry that the target has.
void Raft::finish_if_caught_up(Instant now) {
  if (phase_ != Phase::catching_up || log_.last() < target_) return;
  observe_("recoveries");
  if (now >= std::exchange(counts_self_from_, kNever)) observe_("recoveries_by_baton");
  phase_ = Phase::recovered;
  beyond_doubt_ = true;
  answers_.clear();
  voted_for_ = self_;
  if (!trusted_) state_changed_ = true;
  trusted_ = true;
  outdated_ = false;
  ack_due_ = leader_ != 0;
  // Nobody has ever led, so there is no lease to wait out.
  if (term_ == 0) promised_until_ = last_backed_ = kLongAgo;
  postpone_election(term_ == 0 && self_ != preferred_ ? now + kPromise : now);
}

}  // namespace wick::replica
