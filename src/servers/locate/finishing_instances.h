// The instances of users' services whose last handlers still run. Each says so again and again, so only the
// leader's memory need have them.
#pragma once

#include <map>
#include <string>

#include "protocol/safety_times.h"

namespace wick::locate {

class FinishingInstances {
 public:
  void note(const std::string& port, uint64_t epoch, Instant now) {
    if (now >= swept_ + kPortLease) {
      std::erase_if(by_port_, [&](const auto& each) { return each.second.until <= now; });
      swept_ = now;
    }
    by_port_[port] = {epoch, now + kPortLease};
  }

  bool has_before(const std::string& port, uint64_t epoch, Instant now) const {
    const auto found = by_port_.find(port);
    return found != by_port_.end() && found->second.epoch < epoch && now < found->second.until;
  }

 private:
  struct Report {
    uint64_t epoch = 0;
    Instant until;
  };

  std::map<std::string, Report> by_port_;
  Instant swept_;
};

}  // namespace wick::locate
