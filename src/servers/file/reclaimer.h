// Destroys files that have no reference left, in the group that this server leads.
//
// A file is spared for a grace time after its last reference goes, and for as long as a node that has it open
// says so. Holds are only in the leader's memory: a new leader waits one grace time, and hears them again.
#pragma once

#include <map>

#include "replica/group.h"
#include "servers/common/context.h"

namespace wick::files {

class Reclaimer {
 public:
  Reclaimer(ServerContext& context, Group& group) : context_(context), loop_(context.loop()), group_(group) {}

  // The leader's duty.
  void run();
  void hold(uint64_t orphan);

 private:
  Result<void> reclaim(uint64_t orphaned_by);

  ServerContext& context_;
  Loop& loop_;
  Group& group_;
  std::map<uint64_t, Instant> held_until_;
};

}  // namespace wick::files
