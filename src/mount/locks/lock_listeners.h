// The services that have asked to hear of the locks which they and their descendants use here. Their replies
// do not pass through the mount, so they must ask the servers themselves whether those locks were kept.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "mount/fuse/processes.h"
#include "platform/linux/descriptor.h"
#include "protocol/instance_news.h"
#include "wick/threads.h"

namespace wick::mount {

class LockListener {
 public:
  // One holder's lock. Its end is reported when this goes.
  class Use {
   public:
    Use(std::shared_ptr<LockListener> listener, uint64_t claim);
    Use(const Use&) = delete;
    ~Use() { listener_->report({claim_, 0}); }

    // Blocks until the pipe has all reports so far. A listener that leaves it full for long is dropped.
    void await_report() const { listener_->sender_.join(); }

   private:
    std::shared_ptr<LockListener> listener_;
    uint64_t claim_;
  };

  LockListener(LinuxLoop& loop, pid_t process, Descriptor pipe)
      : loop_(loop), process_(process), pipe_(std::move(pipe)), sender_(loop) {}

  pid_t process() const { return process_; }
  bool has_gone() const;

 private:
  void report(const LockReport& report);
  // False if the pipe is full.
  bool send();

  LinuxLoop& loop_;
  pid_t process_;
  Descriptor pipe_;
  std::deque<LockReport> unsent_;
  Threads sender_;
};

using ReportedUses = std::map<const LockListener*, std::shared_ptr<LockListener::Use>>;

class LockListeners {
 public:
  explicit LockListeners(const Processes& processes) : processes_(processes) {}

  // For `kReportLocks`, with that thread's descriptor. Blocks.
  Result<std::shared_ptr<LockListener>> add(pid_t thread, int descriptor);
  // Tells those that the taker is, or descends from, unless `uses` has them already.
  void report(pid_t taker, uint64_t claim, ReportedUses& uses);

 private:
  void forget_gone();

  const Processes& processes_;
  std::vector<std::shared_ptr<LockListener>> listeners_;
};

}  // namespace wick::mount
