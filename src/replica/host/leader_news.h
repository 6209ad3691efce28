// What a server last heard from a group's leader. It tells callers where to go, even on a server that is not
// a member of the group. It is only a hint, so nothing that is promised depends on it.
#pragma once

#include "replica/host/member_context.h"
#include "replica/raft/raft.h"

namespace wick::replica {

class LeaderNews {
 public:
  LeaderNews(MemberContext& host, GroupId group, const Raft& raft)
      : host_(host), group_(group), raft_(raft) {}

  // This server if Raft has elected it, or 0 if no leader has been heard lately.
  ServerId leader() const;
  bool names_self() const { return leader() == host_.self; }
  // After this, the leader has been silent for too long to send callers to it.
  Instant expires() const { return expires_; }
  // The newer of the member's own list and the last that was announced.
  const Members& members() const;
  // The refusal that sends a caller to the leader.
  std::unexpected<Error> not_here() const;

  // Whether a later leader than this one is still being heard.
  bool overtakes(const Leadership& leadership, Instant now) const {
    return leadership.term() < term_ && now < expires_;
  }
  void on_heartbeat(ServerId from, Instant now);
  void on_announcement(ServerId from, const Leadership& leadership, Instant now);
  void on_leading() { note(host_.self, raft_.term()); }
  void expire() { expires_ = host_.loop.now(); }
  // The group may have gone back, to earlier terms and members.
  void forget();

 private:
  void note(ServerId leader, uint64_t term);

  MemberContext& host_;
  GroupId group_;
  const Raft& raft_;
  ServerId leader_ = 0;
  uint64_t term_ = 0;
  Instant expires_ = kLongAgo;
  Members announced_;
};

}  // namespace wick::replica
