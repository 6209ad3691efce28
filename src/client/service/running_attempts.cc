#include "client/service/running_attempts.h"

#include "client/locate/locator.h"
#include "protocol/process_objects.h"
#include "protocol/run.wick.h"
#include "protocol/safety_times.h"

namespace wick {

Result<Instant> RunningAttempts::lease(uint64_t epoch, Instant deadline) {
  Loop& loop = client_.session.loop();
  if (loop.now() >= next_pruning_) {
    std::erase_if(leases_, [now = loop.now()](const auto& each) { return each.second < now; });
    next_pruning_ = loop.now() + kAttemptLease;
  }
  if (const auto kept = leases_.find(epoch);
      kept != leases_.end() && kept->second > loop.now() + kAttemptLease / 2) {
    return kept->second;
  }
  const Via via{deadline, WICK_TRY(client_.session.locator().group_port(kRunGroup, deadline))};
  proto::AttemptEpoch attempt;
  attempt.set_epoch(epoch);
  const Instant asked = loop.now();
  WICK_TRY(proto::RunStub(client_.session.kernel()).check_attempt(client_.login.run_pass, attempt, via));
  const Instant ends = asked + usable_part(kAttemptLease);
  if (loop.now() >= ends || !ClockStops::of(loop).ran_since(asked))
    return fail(Code::timeout, "the run service's answer came too late");
  return leases_[epoch] = ends;
}

}  // namespace wick
