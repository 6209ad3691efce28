// What a group commits while this member copies a snapshot of it. The source keeps only so much log in
// memory, which a long copy would outlast. So the member fetches the entries as they commit, keeps them in
// its store, and applies them to the copy. They are under a generation of their own, which the next sweep
// erases.
#pragma once

#include "replica/host/group_state.h"
#include "replica/host/member_context.h"

namespace wick::replica {

// The source's half.
Result<LogPart> read_committed(const Raft& raft, Position after);

class LogSpool {
 public:
  LogSpool(MemberContext& host, GroupId group, ServerId source, uint32_t generation);

  // Starts fetching what follows the snapshot. Only the first call counts.
  void follow(const Applied& snapshot);
  // Brings a state that is that snapshot as far as the entries go, while `is_wanted`. Needs the state's lock.
  void apply_to(GroupState& state, const std::function<bool()>& is_wanted);
  uint64_t source_term() const { return source_term_; }

 private:
  void fetch(LogPosition after);

  MemberContext& host_;
  GroupId group_;
  ServerId source_;
  std::string prefix_;
  bool following_ = false;
  uint64_t parts_ = 0;
  uint64_t source_term_ = 0;
  Threads fetcher_;
};

}  // namespace wick::replica
