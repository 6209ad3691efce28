// Lets a process die that Linux has queued behind another's call.
//
// While a call on a name waits for the servers, Linux holds a lock for it, and whoever wants that lock sleeps
// where no signal reaches and the mount hears nothing. So while such calls are stalled, /proc is searched for
// a process that has been killed and still sleeps on this mount, and if there is one they give way.
#pragma once

#include <list>
#include <optional>
#include <set>

#include "mount/drafts/processes.h"
#include "mount/fuse/request.h"
#include "platform/linux/mount_table.h"
#include "wick/threads.h"

namespace wick::mount {

class LockHolders {
 public:
  // Without a place, every process in /proc is taken for one of this mount's.
  LockHolders(const Processes& processes, std::optional<MountRecord> place)
      : processes_(processes), place_(std::move(place)), threads_(processes.loop()) {}

  // While the result lives, the request may be refused with EIO, as at its deadline. Its work then carries
  // on, and its answer is dropped.
  auto add(Request& request) {
    const auto holder = holders_.insert(holders_.end(), {&request, processes_.loop().now()});
    if (place_) callers_.insert(request.thread());
    if (threads_.size() == 0) threads_.spawn([this] { watch(); });
    return Finally([this, holder] { holders_.erase(holder); });
  }

 private:
  struct Holder {
    Request* request;
    Instant since;
  };

  void watch();

  const Processes& processes_;
  std::optional<MountRecord> place_;
  std::list<Holder> holders_;  // Oldest first.
  std::set<pid_t> callers_;    // The threads that have come since calls were last flowing.
  Threads threads_;
};

}  // namespace wick::mount
