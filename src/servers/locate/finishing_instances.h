// The instances of users' services whose last handlers still run. Each says so again and again, so only the
// leader's memory need have them.
//
// A job's attempt starts only once the earlier ones have been fenced, so it need not wait for their handlers.
// Two instances in one attempt have the same fence, and the newer one does wait.
#pragma once

#include <map>
#include <string>

#include "protocol/locate.pb.h"
#include "protocol/safety_times.h"

namespace wick::locate {

class FinishingInstances {
 public:
  void note(const std::string& port, const proto::Tenure& tenure, Instant now) {
    if (now >= swept_ + kPortLease) {
      std::erase_if(by_port_, [&](const auto& each) { return each.second.until <= now; });
      swept_ = now;
    }
    by_port_[port] = {tenure.epoch(), tenure.fenced_job(), tenure.fence().SerializeAsString(),
                      now + kPortLease};
  }

  bool has_before(const std::string& port, const proto::Tenure& tenure, Instant now) const {
    const auto found = by_port_.find(port);
    if (found == by_port_.end()) return false;
    const auto& [epoch, fenced_job, fence, until] = found->second;
    const bool is_fenced =
        fenced_job != 0 && fenced_job == tenure.fenced_job() && fence != tenure.fence().SerializeAsString();
    return epoch < tenure.epoch() && now < until && !is_fenced;
  }

 private:
  struct Report {
    uint64_t epoch = 0;
    uint64_t fenced_job = 0;
    std::string fence;
    Instant until;
  };

  std::map<std::string, Report> by_port_;
  Instant swept_;
};

}  // namespace wick::locate
