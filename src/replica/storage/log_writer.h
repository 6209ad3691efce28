// Group commit: one thread gathers what every group has to save into one frame, and syncs it.
//
// The store has no log of its own. The first frame in each of the log's files restates whatever had not been
// applied, so the other file is needed only until the store has next been flushed, and may then be reused.
#pragma once

#include <memory>
#include <vector>

#include "replica/host/member.h"
#include "replica/storage/write_ahead_log.h"

namespace wick::replica {

GroupSet groups_where(std::span<const std::unique_ptr<Member>> members, bool (Raft::*holds)() const);

class LogWriter {
 public:
  LogWriter(MemberContext& host, Reserve& reserve, WriteAheadLog log, Witness& witness,
            const std::vector<std::unique_ptr<Member>>& members);

  void start();
  void stop();
  // No further save begins or ends. Unlike `stop`, it does not wait for the disk.
  void close() { closed_ = true; }
  // A group may have something to save.
  void wake();
  // Every `kHeartbeat`. Says how long the present write has taken.
  Duration tick(Duration running);

  // Call these before and after replacing the store.
  void stop_flushing() { flusher_.cancel(); }
  void start_flushing();

 private:
  std::span<const std::unique_ptr<Member>> in_use() const { return std::span(members_).first(host_.groups); }
  bool may_promise() const;
  bool has_work() const;
  void write_frame();
  void flush_after_turns();

  MemberContext& host_;
  std::string cluster_;
  Reserve& reserve_;
  WriteAheadLog log_;
  Witness& witness_;
  const std::vector<std::unique_ptr<Member>>& members_;
  bool may_turn_ = false;
  bool closed_ = false;
  bool writing_ = false;
  Duration writing_for_{};
  Signal work_;
  Signal turn_changed_;
  int64_t& syncs_;
  Threads writer_;
  Threads flusher_;
};

}  // namespace wick::replica
