// Counts the servers that may lead a group and that this one does not hear from directly. A dead server
// raises everybody's count, but a cut link only those of its two ends.
#pragma once

#include <set>

#include "replica/host/peers.h"
#include "replica/host/placement.h"

namespace wick::replica {

class Unheard {
 public:
  uint32_t count(Instant now, const Placement& placement, const Peers& peers) {
    if (now < next_count_) return count_;
    next_count_ = now + kCountPeriod;
    std::set<ServerId> silent;
    for (const std::vector<ServerId>& members : placement) {
      for (const ServerId server : members) {
        if (peers.silence(server) >= kSilence || peers.is_cut_off(server)) silent.insert(server);
      }
    }
    return count_ = silent.size();
  }

 private:
  static constexpr Duration kSilence = 1s;
  static constexpr Duration kCountPeriod = 100ms;

  Instant next_count_ = Instant::min();
  uint32_t count_ = 0;
};

}  // namespace wick::replica
