// Lets a process die that Linux has queued behind another's call.
//
// While a call on a name waits for the servers, Linux holds a lock for it, and whoever wants that lock sleeps
// where no signal reaches and the mount hears nothing. So while such calls are stalled, /proc is searched for
// a process that has been killed and still sleeps, and if there is one they give way.
#pragma once

#include <list>

#include "mount/drafts/processes.h"
#include "mount/fuse/request.h"
#include "wick/threads.h"

namespace wick::mount {

class LockHolders {
 public:
  explicit LockHolders(const Processes& processes) : processes_(processes), threads_(processes.loop()) {}

  // While the result lives, the request may be refused with EIO, as at its deadline. Its work then carries
  // on, and its answer is dropped.
  auto add(Request& request) {
    const auto holder = holders_.insert(holders_.end(), {&request, processes_.loop().now()});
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
  std::list<Holder> holders_;  // Oldest first.
  Threads threads_;
};

}  // namespace wick::mount
