// The part of a group's log that is in memory: the entries after `base`, which stands for all before it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "protocol/cluster.h"
#include "replica/raft/raft.pb.h"
#include "replica/raft/terms.h"

namespace wick::replica {

template <typename Servers>
bool among(const Servers& servers, ServerId server) {
  return std::ranges::find(servers, server) != servers.end();
}

inline bool is_member(const Members& members, ServerId server) {
  return among(members.voters(), server) || among(members.learners(), server);
}

class Log {
 public:
  // Groups are founded at index 1, so only a member with no state at all has an empty log.
  bool blank() const { return last().index == 0; }
  Position base() const { return base_; }
  Position last() const;
  // Both for an index from the base to the last.
  uint64_t term_at(uint64_t index) const;
  uint64_t bytes_after(uint64_t index) const { return bytes_through(last().index) - bytes_through(index); }

  bool holds(Position position) const;
  // The same, but the entries before the base count too.
  bool has_had(Position position) const;
  bool has_had_term(uint64_t term) const { return terms_.include_term(term); }
  const LogEntry& at(uint64_t index) const { return slots_.at(index - base_.index - 1).entry; }

  // The latest members, committed or not, and those before them.
  const Members& members() const { return memberships_.back(); }
  const Members& earlier_members() const;

  void append(LogEntry entry);
  void truncate_after(uint64_t index);
  void discard_through(uint64_t index);
  // Makes the log agree with a state that has applied everything up to `applied`.
  void rest_on(Position applied, const Members& members, Terms terms);
  // Repeats a save, while the disk is read.
  void replay(const LogRecord& record);

 private:
  struct Slot {
    LogEntry entry;
    uint64_t bytes_through = 0;
  };

  uint64_t bytes_through(uint64_t index) const;
  void restart_at(Position base);

  Position base_;
  Terms terms_;
  uint64_t base_bytes_ = 0;
  std::deque<Slot> slots_;
  std::deque<Members> memberships_{1};  // The first is committed.
};

}  // namespace wick::replica
