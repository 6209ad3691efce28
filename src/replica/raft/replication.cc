// The leader's side of the log. It sends entries as they come, without waiting for acknowledgements or for
// its own disk, and goes back only when a follower reports a mismatch.
#include <utility>

#include "replica/raft/raft.h"

namespace wick::replica {
namespace {

constexpr uint64_t kAppendBytes = 256 << 10;
constexpr uint64_t kWindowBytes = 2 << 20;
constexpr Duration kTimePerByte = 1us;

}  // namespace

uint64_t Raft::propose(std::string data) {
  WICK_CHECK(role_ == Role::leader);
  LogEntry entry;
  entry.set_term(term_);
  entry.set_data(std::move(data));
  log_.append(std::move(entry));
  return log_.last().index;
}

// Until an entry of its own term commits, a leader cannot know that no other change is under way.
bool Raft::can_change_members() const {
  return role_ == Role::leader && commit_ >= term_start_ && !changing_members();
}

bool Raft::majority_has_room() const {
  return reached_by_majority(log_.members(), false, [&](ServerId voter) {
    return !(voter == self_ ? health_ : followers_.at(voter).health).full;
  });
}

void Raft::change_members(Members members) {
  WICK_CHECK(can_change_members() && among(members.voters(), self_));
  WICK_CHECK(!gone_back() || std::ranges::none_of(members.voters(), std::bind_front(&Raft::given_up, this)));
  observe_("member_changes");
  members.set_index(log_.last().index + 1);
  members.set_era(heirs_.era);
  LogEntry entry;
  entry.set_term(term_);
  *entry.mutable_members() = std::move(members);
  log_.append(std::move(entry));
  track_members();
  count_acks();
}

void Raft::track_members() {
  std::set<ServerId> wanted(log_.members().voters().begin(), log_.members().voters().end());
  wanted.insert(log_.members().learners().begin(), log_.members().learners().end());
  if (changing_members()) {
    wanted.insert(log_.earlier_members().voters().begin(), log_.earlier_members().voters().end());
  }
  wanted.erase(self_);
  std::erase_if(followers_, [&](const auto& each) { return !wanted.contains(each.first); });
  const uint64_t last = log_.last().index;
  for (const ServerId server : wanted)
    followers_.try_emplace(server, Follower{.next = last + 1, .round_start = last});
}

void Raft::fill(Append& append, uint64_t after, bool with_entries) const {
  append.set_previous_index(after);
  append.set_previous_term(log_.term_at(after));
  append.set_oldest(after == log_.base().index);
  append.set_commit(commit_);
  if (!with_entries) return;
  const uint64_t all = log_.bytes_after(after);
  for (uint64_t index = after; index < log_.last().index && all - log_.bytes_after(index) < kAppendBytes;) {
    *append.add_entries() = log_.at(++index);
  }
}

void Raft::send_append(ServerId to, Follower& follower, uint64_t after, bool with_entries, Instant now) {
  Append& append = *send(to).mutable_append();
  fill(append, after, with_entries);
  append.set_sent(now.time_since_epoch().count());
  append.set_round(follower.round);
  append.set_held_by_all(held_by_all_);
  if (!with_entries) return;
  follower.next = after + append.entries_size() + 1;
  follower.entries_sent = now;
}

// A heartbeat can overtake long messages. So it does not ask about entries that are still on their way, or
// they would be sent again every time, and on a slow link none would ever arrive.
void Raft::send_heartbeat(ServerId to, Follower& follower, Instant now) {
  follower.next = std::max(follower.next, log_.base().index + 1);
  const uint64_t settled =
      std::clamp(std::max(follower.match, follower.round_start), log_.base().index, follower.next - 1);
  const auto in_flight =
      static_cast<int64_t>(log_.bytes_after(settled) - log_.bytes_after(follower.next - 1));
  const bool overdue = now >= follower.entries_sent + in_flight * kTimePerByte;
  send_append(to, follower, overdue ? follower.next - 1 : settled, false, now);
}

void Raft::send_new_entries(Instant now) {
  for (auto& [server, follower] : followers_) {
    while (!follower.needs_snapshot && follower.next <= log_.last().index) {
      // For a follower that is behind the log's base, what is in flight is no longer known. Heartbeats find
      // that out.
      const uint64_t settled = std::max(follower.match, follower.round_start);
      if (settled < log_.base().index ||
          log_.bytes_after(settled) - log_.bytes_after(follower.next - 1) >= kWindowBytes) {
        break;
      }
      send_append(server, follower, follower.next - 1, true, now);
    }
  }
}

void Raft::on_ack(ServerId from, const Ack& ack) {
  const auto found = followers_.find(from);
  // An acknowledgement with no time in it only carries a term.
  if (found == followers_.end() || ack.sent() == 0) return;
  Follower& follower = found->second;
  follower.recovered |= ack.recovered();
  follower.health = {ack.stalled(), ack.full(), ack.slow(), ack.copying(), ack.unheard()};
  follower.answered = std::max(follower.answered, Instant(Duration(ack.sent())));
  if (ack.recovered()) follower.confirmed = std::max(follower.confirmed, Instant(Duration(ack.sent())));
  const uint64_t index = std::min(ack.index(), log_.last().index);
  if (ack.kind() == Ack::MATCHED) {
    follower.match = std::max(follower.match, index);
    follower.next = std::max(follower.next, follower.match + 1);
    if (index >= log_.base().index) follower.needs_snapshot = false;
  } else if (ack.round() == follower.round) {
    observe_("appends_resent");
    follower.needs_snapshot = ack.kind() == Ack::NEEDS_SNAPSHOT || index < log_.base().index;
    follower.match = std::min(follower.match, index);
    follower.round_start = std::max(index, log_.base().index);
    follower.next = follower.round_start + 1;
    ++follower.round;
  }
  count_acks();
}

void Raft::count_acks() {
  const auto match_of = [&](ServerId voter) -> uint64_t {
    if (voter == self_) return durable_;
    const Follower& follower = followers_.at(voter);
    return follower.recovered ? follower.match : 0;
  };
  uint64_t index = reached_by_majority(log_.members(), uint64_t{0}, match_of);
  // A change needs the outgoing majority too, so that whoever recovers by asking them will hear of it.
  if (changing_members()) {
    index = std::min(index, reached_by_majority(log_.earlier_members(), uint64_t{0}, match_of));
  }
  if (index >= term_start_) advance_commit(index);

  const Instant confirmed = reached_by_majority(log_.members(), kLongAgo, [&](ServerId voter) {
    return voter == self_ ? kNever - 24h : followers_.at(voter).confirmed;
  });
  lease_end_ = confirmed + kLease;
  last_backed_ = std::max(last_backed_, confirmed);

  held_by_all_ = commit_;
  for (const auto& [server, follower] : followers_) held_by_all_ = std::min(held_by_all_, follower.match);
}

void Raft::advance_commit(uint64_t index) {
  if (index <= commit_) return;
  const bool was_changing = changing_members();
  commit_ = index;
  if (!was_changing || changing_members()) return;
  // The commit is saved, so that the next start need not hear from the outgoing members.
  state_changed_ = true;
  if (role_ == Role::leader) track_members();
}

}  // namespace wick::replica
