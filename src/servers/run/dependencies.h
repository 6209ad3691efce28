// The one rule of dependencies. A task's prerequisites are the whole of each `--after` parent, and the tasks
// with the same frames in each `--after-frames` parent. Until a task starts or is steered by hand, its state
// is a function of theirs and of nothing else:
//
//   any has failed, or was killed or cancelled    cancelled
//   otherwise, any has not ended                  waiting
//   otherwise                                     waiting, and ready to start
//
// A parent that is destroyed keeps the outcome that it had. Whoever changes a task reviews those after it:
// `Propagator` when tasks end, and `Steering` when a failure is taken back.
#pragma once

#include "servers/run/stale_tasks.h"

namespace wick::run {

class Prerequisites {
 public:
  struct Outcome {
    Verdict verdict = Verdict::done;
    uint64_t parent = 0;  // A parent that has that verdict, unless all are done.
  };

  // Valid until a parent changes. The job's parents must be attached.
  explicit Prerequisites(const Job& job) : Prerequisites(job, job.parents) {
    // It counts as its own failed prerequisite, so retrying or skipping the failures brings the rest back.
    if (job.has_failed_too_often()) whole_ = {Verdict::failed, job.id()};
  }
  // Of these parents alone, whatever the job's own failures.
  Prerequisites(const Job& job, const Job::Parents& parents);

  Outcome of(uint32_t task) const;
  // Of the `--after` parents alone.
  Outcome of_whole_parents() const { return whole_; }
  // The tasks of the slice that have a stale prerequisite.
  std::vector<uint32_t> made_from(const StaleTasks& stale, Span slice) const;
  // The cost of asking about one task, in the work budget's units.
  uint32_t cost() const { return 1 + static_cast<uint32_t>(by_frame_.size()); }

 private:
  const Job& job_;
  Outcome whole_;
  std::vector<const Job*> by_frame_;
};

// Applies the rule to one slice from the front of `span`, and removes that from it. Returns the cost.
uint64_t review_slice(Job& job, Span& span);

}  // namespace wick::run
