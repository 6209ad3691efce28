// One member of one group: Raft as a state machine with no I/O.
//
// Its host gives it messages and the time, and takes from it messages to send, records to save and committed
// entries to apply. Beyond the paper it has pre-votes, leader leases and a recovery after every start, since
// a disk cannot tell that it is old. The rules are in election.cc, replication.cc, recovery.cc and
// conflicts.cc.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "protocol/safety_times.h"
#include "replica/raft/log.h"
#include "wick/time.h"

namespace wick::replica {

inline constexpr Instant kLongAgo = Instant{} - 24h;
// A leader that has had no lease for this long steps down, and leaves as long for another to be elected.
inline constexpr Duration kLongestWithoutLease = 1s;
// More than a group can have given out while one of its members was behind.
inline constexpr uint64_t kLeastSkip = 1 << 30;

// The servers that the operator last told to go on without the rest, which began an era. A group has *gone
// back* for as long as its members are from an earlier one. Only heirs then count towards its majorities, and
// a member asks all of them before it recovers. So the era starts from the latest log that any of them has.
struct Heirs {
  uint64_t era = 0;
  std::vector<ServerId> servers;
  uint64_t first_skip = 0;  // As in `Era`.
};

// What a member finds on its disk.
struct PersistentState {
  LogRecord state;  // The last one saved, without its entries.
  Log log;
  uint64_t applied = 0;
  bool behind = false;  // Its machine has witnessed later frames than the log has.
  Heirs heirs;

  void replay(const LogRecord& record);
  // Joins the log to the applied state. A log that cannot be joined leaves the member untrusted.
  void rest_on(Position position, const Members& members, Terms terms);
};

// How a member's disk and links are doing. See `Ack`.
struct Health {
  bool stalled = false;
  bool full = false;
  bool slow = false;
  bool copying = false;  // It is copying a snapshot, and not just waiting for its turn to.
  uint32_t unheard = 0;
};

struct Outgoing {
  ServerId to = 0;
  RaftMessage message;
};

class Raft {
 public:
  enum class Role : uint8_t { follower, trial_candidate, candidate, leader };
  enum class Phase : uint8_t { dormant, numbering, announcing, catching_up, recovered };

  // What a leader knows of another member.
  struct Follower {
    uint64_t match = 0;
    uint64_t next = 0;
    uint64_t round = 0;
    uint64_t round_start = 0;
    bool recovered = false;
    Health health = {};
    bool needs_snapshot = false;
    Instant confirmed = kLongAgo;  // When the latest append that it has answered was sent.
    Instant entries_sent = kLongAgo;
    Instant answered = kLongAgo;  // The same, even if it had not recovered.
  };

  // Told the name of each rare event, for counters.
  using Observer = std::function<void(std::string_view event)>;

  Raft(GroupId group, ServerId self, PersistentState persistent, Instant now, uint64_t seed,
       Observer observer);

  void step(ServerId from, const RaftMessage& message, Instant now);
  // Call it every `kHeartbeat`.
  void tick(Instant now);
  // Call it at `election_due`, for which ticks are too coarse.
  void check_election(Instant now);
  Instant election_due() const;
  // This member was not running for that long, which must not count as the others' silence.
  void was_paused(Duration time, Instant now);
  void set_health(Health health) { health_ = health; }
  bool trusted() const { return trusted_; }
  // The disk has been shown to be old. Unless this member has recovered since its start, it counts as blank.
  void distrust_disk();
  bool outdated() const { return outdated_; }
  // Its disk is the very one with which it last ran, unless a later life turns up. See host/batons.h.
  void take_baton(Instant now);
  // It has promised nothing since its start, and has taken no number for a life.
  bool may_take_baton() const {
    return trusted_ && !beyond_doubt_ && phase_ == Phase::numbering && life_ == 0;
  }
  // Whether the first can be said at the next start, of a disk that has all of its present state.
  bool has_baton() const;
  // The member to campaign first.
  void prefer(ServerId leader) { preferred_ = leader; }
  // A founder that was expelled before the group opened: majorities are counted without it.
  void do_without(ServerId founder) { expelled_.insert(founder); }
  // A later era has begun. It leads no more until it has entered that, even as its group's only voter.
  void leave_era(Instant now);
  // It recovers again. With `vouched_for`, its answers count on the operator's word, even if it is blank.
  void enter_era(Heirs heirs, bool vouched_for, Instant now);

  // These are for the leader.
  uint64_t propose(std::string data);
  // The voters may differ by one server, and `can_change_members` must hold.
  void change_members(Members members);
  // Steps down for good in favour of a follower that has the whole log.
  void hand_over(ServerId successor, Duration quiet, Instant now);
  // Stands for a new term, whose first entry skips numbers. See skipped_numbers.h.
  void skip_numbers(Instant now);
  // Whether such an entry has committed since this member started.
  bool has_skipped() const {
    return skipped_at_.index != 0 && skipped_at_.index <= commit_ && log_.has_had(skipped_at_);
  }
  bool can_change_members() const;
  bool majority_has_room() const;

  void take_messages(Instant now, std::vector<Outgoing>& out);

  // One save at a time: `begin_save`, then `end_save` once the record is synced. With `restate_after`, the
  // record repeats the entries after that index.
  bool needs_save() const { return state_changed_ || written_ < log_.last().index; }
  void begin_save(LogRecord& record, std::optional<uint64_t> restate_after = std::nullopt);
  void end_save();

  // Frees the entries that are applied and saved, but keeps up to `most_bytes` for members that lag.
  void trim(uint64_t applied, uint64_t most_bytes);
  // As far as the leader knows, every member has the entries up to this one.
  uint64_t held_by_all() const { return held_by_all_; }
  // The server to copy a snapshot from, or 0. The host calls `restore` once that is on disk.
  ServerId snapshot_source() const { return snapshot_source_; }
  void restore(Position applied, const Members& members, Terms terms, uint64_t source_term, Instant now);
  // Whether, as far as it knows, this member has never taken part in the group.
  bool may_found() const;
  // Its state is now the first of a new group.
  void found(const Members& members, Instant now);
  void snapshot_failed() { snapshot_source_ = 0; }
  // Becomes blank, as on an empty disk.
  void forget(Instant now);
  // That leader has committed this far in its own term, and this server is not one of its members.
  void leave(ServerId leader, Position committed, Instant now);
  // Whether to listen to a server that has committed this far, and is in this term.
  bool agrees_with(ServerId server, Position theirs, uint64_t their_term);

  Role role() const { return role_; }
  Phase phase() const { return phase_; }
  uint64_t term() const { return term_; }
  ServerId leader() const { return leader_; }
  uint64_t commit() const { return commit_; }
  const Log& log() const { return log_; }
  Position committed() const { return {log_.term_at(commit_), commit_}; }
  // The servers that have committed other entries than this member has.
  const std::set<ServerId>& dissenters() const { return dissenters_; }
  // They are as many as a majority, so this member must stop.
  bool outnumbered() const;
  bool alone_with_bad_data() const { return is_alone_with_bad_data(log_.members()); }
  bool gone_back() const { return has_gone_back(log_.members()); }
  bool given_up(ServerId server) const { return is_given_up(log_.members(), server); }
  const std::map<ServerId, Follower>& followers() const { return followers_; }
  // No other member can be elected before this.
  Instant lease_end() const { return lease_end_; }
  // No majority has answered anything that an earlier leader sent after this time.
  Instant predecessor_ended() const { return predecessor_ended_; }
  // The members whose answers recovery still lacks.
  std::set<ServerId> unanswered() const;
  // Aborts unless the state is one that Raft allows, and follows from that at the last check.
  void check_invariants();

 private:
  // raft.cc
  RaftMessage& send(ServerId to);
  RaftMessage& send_once_saved(ServerId to);
  RaftMessage& address(std::vector<Outgoing>& queue, ServerId to);
  uint32_t merge_lives(ServerId from, const RaftMessage& message, Instant now);
  uint32_t life_of(ServerId server) const;
  void follow(uint64_t term, Instant now);
  bool changing_members() const { return log_.members().index() > commit_; }
  template <typename Value, typename Of>
  Value reached_by_majority(const Members& members, Value least, Of value_of) const;
  Duration random_up_to(Duration limit);

  // election.cc
  void postpone_election(Instant earliest);
  void note_return(ServerId server, Instant now);
  void campaign(Role role, Instant now, bool handed_over = false);
  void on_vote_request(ServerId from, uint64_t term, const VoteRequest& request, Instant now);
  void on_vote(ServerId from, const Vote& vote, Instant now);
  void on_hand_over(const HandOver& hand_over, Instant now);
  void count_votes(Instant now);
  bool is_saving_vote() const { return voted_for_ != 0 && durable_term_ < term_; }
  void time_election_from_save(Instant now);
  void lead(Instant now);

  // replication.cc
  void track_members();
  void fill(Append& append, uint64_t after, bool with_entries) const;
  void send_append(ServerId to, Follower& follower, uint64_t after, bool with_entries, Instant now);
  void send_heartbeat(ServerId to, Follower& follower, Instant now);
  void send_new_entries(Instant now);
  void on_ack(ServerId from, const Ack& ack);
  void count_acks();
  void advance_commit(uint64_t index);

  // following.cc
  void on_append(ServerId from, const Append& append, Instant now);
  bool accept_from_leader(const Append& append);
  std::optional<uint64_t> accept(const Append& append);
  uint64_t last_possible_match(uint64_t mismatch) const;
  void send_ack(Ack::Kind kind, uint64_t index);

  // recovery.cc
  void begin_round(Phase phase, Instant now);
  void meet(ServerId server, Instant now);
  void inquire(ServerId server);
  void continue_recovery(Instant now);
  Answer own_answer() const;
  void on_answer(ServerId from, const Answer& answer, uint32_t life, Instant now);
  bool counts(ServerId server) const;
  bool heard_from_most(const Members& members, bool counting_self) const;
  bool is_alone_with_bad_data(const Members& members) const;
  bool heard_enough_for_a_bad_disk(const Members& members) const;
  bool most_have_recovered(const Members& members) const;
  bool has_gone_back(const Members& members) const { return members.era() < heirs_.era; }
  bool is_given_up(const Members& members, ServerId server) const;
  bool no_heir_has_a_later_log(Position best, Instant now);
  void count_answers(Instant now);
  void on_fetch(ServerId from, const Fetch& fetch);
  void on_copy(ServerId from, const Copy& copy, Instant now);
  void finish_if_caught_up(Instant now);

  // conflicts.cc
  bool contradicts(Position theirs, uint64_t their_term) const;
  void send_verdict(ServerId to, Position theirs, bool held);
  void on_verdict(ServerId from, const Verdict& verdict, Instant now);

  GroupId group_;
  ServerId self_;
  Observer observe_;
  std::minstd_rand random_;

  ServerId preferred_ = 0;
  std::set<ServerId> expelled_;
  Health health_;
  std::set<ServerId> dissenters_;
  Position leaving_at_;  // As given to `leave`.

  // The state that is saved on disk.
  uint64_t term_;
  std::map<ServerId, uint32_t> lives_;
  bool trusted_;
  bool outdated_;
  Position left_at_;
  uint64_t commit_;
  Log log_;

  // Saving. Entries up to `written_` have been handed out, and those up to `durable_` are synced.
  bool state_changed_ = false;
  bool saving_state_ = false;
  uint64_t written_;
  uint64_t durable_;
  uint64_t saving_term_ = 0;
  uint64_t durable_term_;
  std::vector<Outgoing> ready_, after_this_save_, after_next_save_;

  // Elections.
  Role role_ = Role::follower;
  ServerId leader_ = 0;
  ServerId last_leader_ = 0;
  ServerId voted_for_;
  Instant promised_until_;
  Instant last_backed_;  // When it last heard from a leader, or was confirmed as one.
  Instant election_due_ = kNever;
  std::set<ServerId> returned_;  // Those that have started again in the latest outage.
  Instant last_return_ = kLongAgo;
  int failed_elections_ = 0;
  bool handed_over_ = false;
  std::set<ServerId> votes_;
  std::set<ServerId> trial_votes_;  // Empty unless it holds a trial, which a candidate may do too.
  bool was_saving_vote_ = false;
  Instant predecessor_ended_ = kLongAgo;

  // Leading.
  std::map<ServerId, Follower> followers_;
  uint64_t term_start_ = 0;
  Instant lease_end_ = kLongAgo;
  Instant step_down_at_ = kNever;
  Instant lease_wanted_by_ = kNever;
  uint64_t held_by_all_ = 0;
  bool owes_skip_ = false;
  Position skipped_at_;

  // Following.
  uint64_t matched_ = 0;  // The last index that is known to match the log of this term's leader.
  uint64_t acked_ = 0;
  bool ack_due_ = false;
  int64_t leader_sent_ = 0;
  uint64_t leader_round_ = 0;
  std::map<uint64_t, Append> early_;  // Appends that overtook others, by previous index.
  ServerId snapshot_source_ = 0;

  // Recovering.
  struct Answered {
    Answer answer;
    uint32_t life = 0;
  };
  Phase phase_ = Phase::dormant;
  // It has recovered since this start, or the operator has vouched for its disk.
  bool beyond_doubt_ = false;
  Instant counts_self_from_ = kNever;  // It is set only by a baton.
  Heirs heirs_;
  bool between_eras_ = false;
  uint32_t life_ = 0;
  uint64_t nonce_;
  std::map<ServerId, std::optional<Answered>> answers_;
  Position target_;
  ServerId source_ = 0;
  uint64_t fetch_after_ = 0;
  Instant give_up_source_at_ = kNever;

  // As of the last `check_invariants`.
  uint64_t checked_term_ = 0;
  ServerId checked_vote_ = 0;
  Position checked_commit_;
};

// The greatest value that a majority of the voters have reached.
template <typename Value, typename Of>
Value Raft::reached_by_majority(const Members& members, Value least, Of value_of) const {
  const auto counted = [&](ServerId voter) { return !is_given_up(members, voter); };
  const auto majority = std::ranges::count_if(members.voters(), counted) / 2 + 1;
  Value best = least;
  for (const ServerId voter : members.voters()) {
    const Value value = value_of(voter);
    const auto reaches = [&](ServerId other) { return counted(other) && value_of(other) >= value; };
    if (value > best && std::ranges::count_if(members.voters(), reaches) >= majority) best = value;
  }
  return best;
}

}  // namespace wick::replica
