// The locks that a service with a login of its own uses on mounts, as those report them. It does for such a
// service what `LockWatch` does for a job's.
//
// A mount reports a lock before its taker has it. So the reports are whole even if the mount has since
// stopped, which is just when a lock is lost.
#pragma once

#include <list>
#include <optional>
#include <set>

#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"
#include "wick/session.h"

namespace wick {

class MountLocks {
  struct Used {
    std::set<uint64_t> claims;
    bool has_lost_a_mount = false;  // With a lock in use.
  };

 public:
  // The locks that are in use at any time while this lasts.
  class Watch {
   public:
    explicit Watch(MountLocks& locks);
    Watch(const Watch&) = delete;
    ~Watch() { locks_.watched_.erase(used_); }

    // Fails if one may have been lost. Blocks, but only if any was used.
    Result<void> confirm(Instant deadline) const;

   private:
    MountLocks& locks_;
    std::list<Used>::iterator used_;
  };

  explicit MountLocks(Session& session) : session_(session), readers_(session.loop()) {}

  // The reading end of a pipe that does not block, and that a mount has been given by `kReportLocks`.
  void follow(LinuxLoop& loop, Descriptor pipe);
  void stop();

 private:
  struct Source {
    Descriptor pipe;
    std::multiset<uint64_t> in_use = {};
    bool has_ended = false;
  };

  void read_from(Source& source);
  void read_all();

  Session& session_;
  std::list<Source> sources_;
  std::list<Used> watched_;
  Threads readers_;
};

}  // namespace wick
