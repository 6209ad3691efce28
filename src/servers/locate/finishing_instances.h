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
      std::erase_if(reports_, [&](const auto& each) { return each.second.until <= now; });
      swept_ = now;
    }
    reports_[{port, tenure.epoch()}] = {tenure.fenced_job(), tenure.fence().SerializeAsString(),
                                        tenure.fenceable(), now + kPortLease};
  }

  // Says whether the instance has any of them to wait for.
  void describe_those_before(const std::string& port, const proto::Tenure& tenure, Instant now,
                             proto::TenureState& state) const {
    const auto end = reports_.lower_bound({port, tenure.epoch()});
    for (auto each = reports_.lower_bound({port, 0}); each != end; ++each) {
      const auto& [fenced_job, fence, fenceable, until] = each->second;
      const bool is_fenced =
          fenced_job != 0 && fenced_job == tenure.fenced_job() && fence != tenure.fence().SerializeAsString();
      if (now >= until || is_fenced) continue;
      state.set_predecessor_finishing(true);
      if (!fenceable) state.set_predecessor_unfenceable(true);
    }
  }

 private:
  struct Report {
    uint64_t fenced_job = 0;
    std::string fence;
    bool fenceable = false;
    Instant until;
  };

  std::map<std::pair<std::string, uint64_t>, Report> reports_;  // By port and epoch.
  Instant swept_;
};

}  // namespace wick::locate
