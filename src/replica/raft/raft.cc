// What every role shares: terms, crash vectors, saving, and the order between saving and sending.
#include "replica/raft/raft.h"

#include <iterator>
#include <utility>

namespace wick::replica {
namespace {

// This many entries are kept even when nobody seems to need them, since a restarted member may have lost what
// it had not synced.
constexpr uint64_t kLeastEntriesKept = 64;

template <typename Message, typename Visit>
void for_each_life(const Message& message, Visit visit) {
  for (int i = 0; i + 1 < message.lives_size(); i += 2) visit(message.lives(i), message.lives(i + 1));
}

template <typename Message>
void write_lives(const std::map<ServerId, uint32_t>& lives, Message& message) {
  message.mutable_lives()->Reserve(static_cast<int>(2 * lives.size()));
  for (const auto& [server, life] : lives) {
    message.add_lives(server);
    message.add_lives(life);
  }
}

uint32_t life_in(const RaftMessage& message, ServerId server) {
  uint32_t found = 0;
  for_each_life(message, [&](ServerId each, uint32_t life) { found = each == server ? life : found; });
  return found;
}

void move_all(std::vector<Outgoing>& from, std::vector<Outgoing>& to) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

void PersistentState::replay(const LogRecord& record) {
  log.replay(record);
  state.set_term(record.term());
  *state.mutable_lives() = record.lives();
  state.set_trusted(record.trusted());
  state.set_outdated(record.outdated());
  state.set_commit(record.commit());
  state.set_left_term(record.left_term());
  state.set_left_index(record.left_index());
}

void PersistentState::rest_on(Position position, const Members& members, Terms terms) {
  if (position.index == 0 || log.base().index > position.index) {
    state.set_trusted(false);
    state.set_outdated(false);
    log = {};
  }
  if (!log.holds(position) || log.blank()) state.set_commit(0);
  log.rest_on(position, members, std::move(terms));
  applied = position.index;
}

Raft::Raft(GroupId group, ServerId self, PersistentState persistent, Instant now, uint64_t seed,
           Observer observer)
    : group_(group),
      self_(self),
      observe_(std::move(observer)),
      random_(seed),
      term_(std::max(persistent.state.term(), persistent.log.last().term)),
      trusted_(persistent.state.trusted()),
      outdated_(persistent.state.outdated() && !trusted_),
      left_at_{persistent.state.left_term(), persistent.state.left_index()},
      commit_(std::max(persistent.state.commit(), persistent.applied)),
      log_(std::move(persistent.log)),
      written_(log_.last().index),
      durable_(written_),
      durable_term_(persistent.state.term()),
      voted_for_(self),
      promised_until_(now + kPromise),
      last_backed_(now),
      heirs_(std::move(persistent.heirs)),
      nonce_(seed) {
  for_each_life(persistent.state, [&](ServerId server, uint32_t life) { lives_[server] = life; });
  // An only voter would otherwise have recovered before its host could say so.
  if (persistent.behind) distrust_disk();
  if (!log_.blank()) begin_round(Phase::numbering, now);
}

void Raft::step(ServerId from, const RaftMessage& message, Instant now) {
  if (expelled_.contains(from)) return;
  if (message.has_verdict()) return on_verdict(from, message.verdict(), now);
  const Position theirs{message.committed_term(), message.committed_index()};
  if (!agrees_with(from, theirs, message.term())) return;
  if (message.has_wants_verdict()) {
    if (theirs.index <= commit_) send_verdict(from, theirs, true);
    return;
  }
  const uint32_t life = merge_lives(from, message, now);
  if (phase_ < Phase::catching_up && !message.has_answer()) meet(from, now);

  // An inquiry is not part of Raft itself, so answering it needs no recovery and changes no term.
  if (message.has_inquiry()) {
    Answer& answer = *send_once_saved(from).mutable_answer() = own_answer();
    return answer.set_nonce(message.inquiry().nonce());
  }
  if (message.has_fetch()) return on_fetch(from, message.fetch());
  if (message.has_answer()) {
    if (phase_ == Phase::dormant || phase_ > Phase::announcing || message.answer().nonce() != nonce_) return;
    if (message.term() > term_) follow(message.term(), now);
    return on_answer(from, message.answer(), life, now);
  }

  if (phase_ < Phase::catching_up) return;
  if (life < life_of(from)) return observe_("earlier_life_ignored");
  if (message.has_vote_request()) return on_vote_request(from, message.term(), message.vote_request(), now);
  if (message.term() > term_) follow(message.term(), now);
  if (message.has_copy()) return on_copy(from, message.copy(), now);
  // A reply to something that this member sent in an earlier life says nothing about this one.
  const bool to_this_life = life_in(message, self_) == life_;
  if (message.has_vote() && to_this_life) return on_vote(from, message.vote(), now);
  if (message.term() < term_) {
    // The acknowledgement tells a deposed leader of the newer term.
    if (message.has_append()) send_once_saved(from).mutable_ack();
    return;
  }
  if (message.has_append()) return on_append(from, message.append(), now);
  if (message.has_ack() && to_this_life) return on_ack(from, message.ack());
  if (message.has_hand_over()) return on_hand_over(message.hand_over(), now);
}

uint32_t Raft::life_of(ServerId server) const {
  const auto found = lives_.find(server);
  return found == lives_.end() ? 0 : found->second;
}

// Returns the life that the message comes from.
uint32_t Raft::merge_lives(ServerId from, const RaftMessage& message, Instant now) {
  for_each_life(message, [&](ServerId server, uint32_t life) {
    if (life <= life_of(server)) return;
    // A member saves its life's number before it tells anyone, so a disk that lacks it is old.
    if (server == self_) distrust_disk();
    lives_[server] = life;
    state_changed_ = true;
    note_return(server, now);
    if (server != self_ && votes_.erase(server) + trial_votes_.erase(server) > 0)
      observe_("earlier_life_discounted");
    if (const auto found = followers_.find(server); found != followers_.end()) {
      Follower& follower = found->second;
      if (follower.match > commit_) observe_("earlier_life_discounted");
      follower = {.next = follower.next, .round = follower.round + 1, .round_start = follower.next - 1};
    }
  });
  // An earlier start that never finished took a higher number, so the others would ignore this life.
  if (phase_ > Phase::numbering && life_of(self_) > life_) {
    follow(term_, now);
    begin_round(Phase::numbering, now);
  }
  return life_in(message, from);
}

void Raft::follow(uint64_t term, Instant now) {
  // A group's only voter counts as confirmed for ever, so the time is brought back to the present.
  last_backed_ = std::min(last_backed_, now);
  if (term > term_) {
    term_ = term;
    voted_for_ = 0;
    state_changed_ = true;
  }
  role_ = Role::follower;
  leader_ = 0;
  votes_.clear();
  trial_votes_.clear();
  followers_.clear();
  lease_end_ = kLongAgo;
  matched_ = acked_ = 0;
  ack_due_ = false;
  early_.clear();
  postpone_election(now + kHeartbeat);
}

void Raft::tick(Instant now) {
  if (phase_ != Phase::recovered) return continue_recovery(now);
  if (role_ != Role::leader) return;
  count_acks();
  step_down_at_ = std::max(step_down_at_, std::min(now, lease_end_ - kLease) + 2 * kPromise);
  if (now >= step_down_at_ || outnumbered()) {
    observe_("quorum_lost");
    return follow(term_, now);
  }
  if (now < lease_end_) lease_wanted_by_ = now + kLongestWithoutLease;
  // Answers that always come too late for a lease would keep it leading, and the others from electing anyone.
  if (now >= lease_wanted_by_) {
    observe_("lease_given_up");
    follow(term_, now);
    return postpone_election(now + kLongestWithoutLease);
  }
  for (auto& [server, follower] : followers_) send_heartbeat(server, follower, now);
}

void Raft::was_paused(Duration time, Instant now) {
  for (Instant* deadline : {&election_due_, &step_down_at_, &lease_wanted_by_, &give_up_source_at_}) {
    // A deadline set since the pause ended needs no more time.
    if (*deadline < now + 2 * kPromise) *deadline = std::min(*deadline + time, now + 2 * kPromise);
  }
}

Duration Raft::random_up_to(Duration limit) { return limit * static_cast<int>(random_() % 1024) / 1024; }

RaftMessage& Raft::address(std::vector<Outgoing>& queue, ServerId to) {
  RaftMessage& message = queue.emplace_back(to).message;
  message.set_group(group_);
  message.set_term(term_);
  write_lives(lives_, message);
  message.set_committed_term(committed().term);
  message.set_committed_index(commit_);
  return message;
}

RaftMessage& Raft::send(ServerId to) { return address(ready_, to); }

RaftMessage& Raft::send_once_saved(ServerId to) {
  constexpr size_t kMostHeld = 256;
  std::vector<Outgoing>& queue = state_changed_  ? after_next_save_
                                 : saving_state_ ? after_this_save_
                                                 : ready_;
  // The queue fills only behind a stalled disk. Dropping it is safe, since Raft repeats whatever gets no
  // answer.
  if (queue.size() >= kMostHeld) queue.clear();
  return address(queue, to);
}

void Raft::take_messages(Instant now, std::vector<Outgoing>& out) {
  if (role_ == Role::leader) send_new_entries(now);
  time_election_from_save(now);
  if (const uint64_t index = std::min(matched_, durable_); leader_ != 0 && (ack_due_ || index > acked_)) {
    send_ack(Ack::MATCHED, index);
  }
  move_all(ready_, out);
}

void Raft::begin_save(LogRecord& record, std::optional<uint64_t> restate_after) {
  const uint64_t after = std::clamp(restate_after.value_or(written_), log_.base().index, written_);
  record.set_group(group_);
  record.set_term(term_);
  write_lives(lives_, record);
  record.set_trusted(trusted_);
  record.set_outdated(outdated_);
  record.set_commit(commit_);
  record.set_left_term(left_at_.term);
  record.set_left_index(left_at_.index);
  record.set_previous_index(after);
  record.set_previous_term(log_.term_at(after));
  written_ = log_.last().index;
  for (uint64_t index = after + 1; index <= written_; ++index) *record.add_entries() = log_.at(index);
  saving_term_ = term_;
  saving_state_ = std::exchange(state_changed_, false);
  move_all(after_next_save_, after_this_save_);
}

void Raft::end_save() {
  durable_ = written_;
  durable_term_ = saving_term_;
  saving_state_ = false;
  move_all(after_this_save_, ready_);
  if (role_ == Role::leader) count_acks();
}

void Raft::trim(uint64_t applied, uint64_t most_bytes) {
  // While a snapshot is being flushed, the state is ahead of what this log has committed.
  const uint64_t most = std::min({applied, durable_, commit_});
  const uint64_t unneeded = std::min(most, held_by_all_);
  uint64_t through = std::max(log_.base().index, unneeded - std::min(unneeded, kLeastEntriesKept));
  while (through < most && log_.bytes_after(through) > most_bytes) ++through;
  log_.discard_through(through);
}

void Raft::restore(Position applied, const Members& members, Terms terms, uint64_t source_term, Instant now) {
  // The member takes the source's term first. Otherwise it could tell a leader of an earlier term that this
  // state matches that leader's log.
  if (source_term > term_) follow(source_term, now);
  if (!log_.holds(applied)) written_ = durable_ = applied.index;
  log_.rest_on(applied, members, std::move(terms));
  commit_ = std::max(commit_, applied.index);
  state_changed_ = true;
  snapshot_source_ = 0;
  fetch_after_ = log_.last().index;
  finish_if_caught_up(now);
}

bool Raft::may_found() const {
  return !trusted_ && !outdated_ && term_ == 0 && left_at_.index == 0 && phase_ <= Phase::numbering;
}

// From here on it is like a founder of the cluster at its first start.
void Raft::found(const Members& members, Instant now) {
  restore({0, 1}, members, {}, 0, now);
  trusted_ = true;
  outdated_ = false;
  begin_round(Phase::numbering, now);
}

void Raft::forget(Instant now) {
  follow(term_, now);
  if (!log_.blank() || trusted_) state_changed_ = true;
  phase_ = Phase::dormant;
  trusted_ = outdated_ = false;
  counts_self_from_ = kNever;
  log_ = {};
  commit_ = written_ = durable_ = held_by_all_ = 0;
  checked_commit_ = {};
  snapshot_source_ = 0;
  answers_.clear();
  dissenters_.clear();
}

}  // namespace wick::replica
