// Committed entries that are too old for the source's log in memory, or would be before this member could use
// them: those that it missed while it was away, or those that commit while it copies a snapshot. It fetches
// them, keeps them in its store, and then applies them. They are under a generation of their own, which the
// next sweep erases.
#pragma once

#include "replica/host/group_state.h"
#include "replica/host/member_context.h"

namespace wick::replica {

class LogSpool {
 public:
  LogSpool(MemberContext& host, GroupId group, ServerId source, uint32_t generation);

  // Fetches what follows that state, until the source has committed no more. It fails with `not_found` only
  // if the source lacks some of it.
  Result<void> fetch_all(const Applied& state, const std::function<bool()>& is_wanted);
  // Goes on fetching what follows the snapshot, in the background. Only the first call counts.
  void follow(const Applied& snapshot);
  // Brings a state that is that snapshot as far as the entries go, while `is_wanted`. Needs the state's lock.
  void apply_to(GroupState& state, const std::function<bool()>& is_wanted);
  uint64_t source_term() const { return source_term_; }

 private:
  void begin_after(const Applied& state);
  // True if the source had no more.
  Result<bool> fetch_part();

  MemberContext& host_;
  GroupId group_;
  ServerId source_;
  std::string prefix_;
  bool following_ = false;
  LogPosition after_;
  uint64_t parts_ = 0;
  uint64_t bytes_ = 0;
  uint64_t source_term_ = 0;
  Threads fetcher_;
};

}  // namespace wick::replica
