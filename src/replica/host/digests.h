// Notices that this member's state is no longer like the others'.
//
// A group's digest is a chain of hashes of what each entry wrote. It is stored with the state and copied with
// a snapshot, so it depends only on the entries and on what applying them did. A term and an index name one
// entry among all histories. So two members' checkpoints for one entry differ only if they, or the members
// that they were copied from, wrote different things.
//
// A member is *outvoted* when most of the voters agree on another digest than its own. It then takes no
// further part, and keeps its data. Until most agree on one, nothing says which is right, so a member that
// differs from a voter is *contested*: it goes on with the log, so that others can catch up and decide, but
// nothing is read or changed on its word.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "replica/host/group_state.h"
#include "replica/host/member_context.h"

namespace wick::replica {

class Digests {
 public:
  Digests(MemberContext& host, GroupId group, const Raft& raft, GroupState& state,
          std::function<void()> on_outvoted);

  // Runs until it is cancelled.
  void run();
  // Tells the other members of the state's new checkpoints.
  void on_applied();
  void hear(ServerId from, const Checkpoint& theirs);
  // Why this member takes no part, if it has been outvoted.
  std::string verdict() const;
  // A voter whose state differs, and may be the right one; or 0.
  ServerId contested_by() const;

 private:
  std::optional<uint64_t> digest_of(ServerId server, const Checkpoint& own) const;
  bool is_outvoted_at(const Checkpoint& own) const;
  bool must_stop() const;
  void compare(const Checkpoint& own);

  MemberContext& host_;
  GroupId group_;
  const Raft& raft_;
  GroupState& state_;
  std::function<void()> on_outvoted_;
  std::map<ServerId, std::deque<Checkpoint>> heard_;  // The latest of each other member.
  Checkpoint told_;
  struct Difference {
    uint64_t index = 0;
    bool overruled = false;  // Most voters have sided with this member since.
  };
  std::map<ServerId, Difference> differing_;
  Signal differed_;
};

}  // namespace wick::replica
