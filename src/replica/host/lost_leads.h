// How often each member has lately lost a group's lead, as this member saw it.
//
// A server that stalls now and then looks well in between. Each time that it is given its group back, the
// next stall holds up all of the group's callers.
#pragma once

#include <map>

#include "replica/group.h"

namespace wick::replica {

class LostLeads {
 public:
  // The leader is 0 during an election.
  void note(ServerId leader, Instant now) {
    if (leader == 0 || leader == leader_) return;
    std::erase_if(losses_, [&](const auto& each) { return now - each.second.last > kRememberedFor; });
    if (leader_ != 0) losses_[leader_] = {losses_[leader_].count + 1, now};
    leader_ = leader;
  }

  // How many times longer than usual the server must look well before it leads again.
  int wariness_of(ServerId server) const {
    const auto found = losses_.find(server);
    if (found == losses_.end() || found->second.count < 2) return 1;
    return found->second.count == 2 ? 4 : 16;
  }

 private:
  static constexpr Duration kRememberedFor = 5min;

  struct Losses {
    uint64_t count = 0;
    Instant last = {};
  };

  ServerId leader_ = 0;
  std::map<ServerId, Losses> losses_;
};

}  // namespace wick::replica
