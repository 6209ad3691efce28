// Committed entries that have left this member's memory while another member still lacks them. With these a
// server that has been away copies what it missed, and not the group's whole state.
//
// They are in the store, under generation 0, which no state with keys has. Any sweep may erase them, and a
// restart forgets them. That costs only a snapshot, since an entry is given out only if it is in this
// member's history.
#pragma once

#include <deque>
#include <functional>

#include "replica/host/member_context.h"
#include "replica/raft/raft.h"

namespace wick::replica {

class LogArchive {
 public:
  // `sweep_soon` must erase the group's unused keys.
  LogArchive(MemberContext& host, GroupId group, const Raft& raft, std::function<void()> sweep_soon);

  // Runs until it is cancelled.
  void run();
  // The log is about to drop its entries up to this one.
  void keep_through(uint64_t index);
  // Erases the entries, and takes no more until `release`.
  void give_up();
  // No member needs them.
  void release();
  // The next committed entries, from here or from the log. Blocks.
  Result<LogPart> read(Position after);

 private:
  struct Part {
    uint64_t first = 0;
    LogPart entries;
    uint64_t bytes = 0;
  };

  std::optional<Part> find(uint64_t index);
  void erase();
  bool has_full_part() const { return unwritten_.size() > 1; }

  MemberContext& host_;
  GroupId group_;
  const Raft& raft_;
  std::function<void()> sweep_soon_;
  std::string prefix_;  // Empty while there are no entries. Each run of entries has another.
  Position last_;
  uint64_t bytes_ = 0;
  std::deque<Part> unwritten_;  // The last is being filled.
  bool has_given_up_ = false;
  bool needs_sweep_ = false;
  Signal has_work_;
};

}  // namespace wick::replica
