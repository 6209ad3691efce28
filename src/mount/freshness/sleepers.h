// The threads that have been given a timeout for a directory's name, and may not have applied it yet.
//
// Linux renews a name when the asking thread runs again, holding no lock. If that comes after the name has
// been expired, it undoes the expiry. So expiring must wait until those threads are known to have moved on.
#pragma once

#include <cstdint>
#include <unordered_map>

#include "mount/drafts/processes.h"

namespace wick::mount {

class Sleepers {
 public:
  Sleepers(Loop& loop, const Processes& processes) : loop_(loop), processes_(processes) {}

  // `until` is the end of the lease, after which the answer no longer matters.
  void add(pid_t thread, uint64_t directory, Instant until);
  void heard_from(pid_t thread);
  void forget_ended();

  // Blocks until all that were answered about the directory before now have moved on (true), or until the
  // deadline (false).
  bool wait_for(uint64_t directory, Instant deadline);

 private:
  struct Answered {
    uint64_t directory = 0;
    uint64_t sequence = 0;
    Instant until;
  };

  Loop& loop_;
  const Processes& processes_;
  uint64_t sequence_ = 0;
  std::unordered_map<pid_t, Answered> threads_;
  Instant unknown_until_ = {};  // For threads outside the mount's pid namespace, which all show as 0.
};

}  // namespace wick::mount
