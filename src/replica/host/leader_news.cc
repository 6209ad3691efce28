#include "replica/host/leader_news.h"

namespace wick::replica {
namespace {

// Callers are sent to a leader until two heartbeats or one announcement from it have gone missing.
constexpr Duration kHeartbeatWorth = 2 * kHeartbeat + 20ms;
constexpr Duration kAnnouncementWorth = 5 * kHeartbeat + 20ms;

}  // namespace

ServerId LeaderNews::leader() const {
  if (raft_.role() == Raft::Role::leader) return host_.self;
  const bool deposed = raft_.phase() == Raft::Phase::recovered && term_ < raft_.term();
  return !deposed && host_.loop.now() < expires_ ? leader_ : 0;
}

const Members& LeaderNews::members() const {
  const Members& own = raft_.log().members();
  return own.index() >= announced_.index() ? own : announced_;
}

std::unexpected<Error> LeaderNews::not_here() const {
  return fail(Error{Code::not_here, "this server does not lead " + group_name(group_),
                    host_.peers.address(leader())});
}

void LeaderNews::on_heartbeat(ServerId from, Instant now) {
  expires_ = now + kHeartbeatWorth;
  note(from, raft_.term());
}

void LeaderNews::on_announcement(ServerId from, const Leadership& leadership, Instant now) {
  if (raft_.leader() != from) expires_ = now + kAnnouncementWorth;
  note(from, leadership.term());
  if (leadership.has_members()) announced_ = leadership.members();
}

void LeaderNews::forget() {
  expire();
  announced_.Clear();
}

void LeaderNews::note(ServerId leader, uint64_t term) {
  const bool is_new = leader != leader_ || term != term_;
  leader_ = leader;
  term_ = term;
  if (is_new && host_.on_new_leader) host_.on_new_leader(group_, leader);
}

}  // namespace wick::replica
