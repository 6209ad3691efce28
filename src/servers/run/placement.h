// An attempt for as long as it holds a place on a processor.
#pragma once

#include <memory>

#include "servers/run/job.h"
#include "servers/run/pool.h"

namespace wick::run {

inline Need need_of(const Job& job, bool in_extra_slot = false) {
  if (in_extra_slot) return {.kind = Need::Kind::extra};
  return Need::of(job.record);
}

struct Placement {
  // Each stage follows the one before, but an attempt can end at any.
  enum class Stage : uint8_t {
    // This leader has placed it, but not told it to start. It can still be withdrawn without a trace.
    placed,
    ordered,  // Some leader may have told it to start.
    started,  // Its processor has said that it started.
    ending,   // Its ending is known, and waits for its fence.
    gone,     // Recorded or withdrawn.
  };

  stored::Placement record;
  std::shared_ptr<Job> job;
  Need need;  // A copy of the job's need, which may change while this runs.
  Stage stage = Stage::placed;
  Instant since;            // On this leader's clock: when it was placed or taken over.
  uint64_t generation = 0;  // The generation that its processor has confirmed.
  bool lasts = false;       // It is a service that is expected to stay.
  bool may_have_pieces = false;
  bool is_being_reported = false;       // A repeat of the report waits for the first.
  Instant lease_ends = Instant::min();  // Until then a user's service may start its calls.
  Instant units_end = Instant::min();   // If it renews its units: until then its process may run.
  uint64_t renews_units_from = 0;       // The command that records that it does.

  uint64_t epoch() const { return record.fence().epoch(); }
  uint64_t processor() const { return record.fence().processor(); }
  uint32_t task() const { return record.attempt().task(); }
  const proto::Ending& ending() const { return record.attempt().ending(); }
  bool has_ended() const { return stage >= Stage::ending; }
  bool stopping() const { return run::has_ended(record.stop_as()) || record.requeue(); }
};

}  // namespace wick::run
