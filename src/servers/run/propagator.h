// Carries the endings of tasks to the unfinished jobs that depend on them, a slice at a time. Jobs take
// turns, so that one with a million dependants delays nobody else's. Nothing of this is stored: a new leader
// reviews every unfinished job as it loads them.
#pragma once

#include <deque>

#include "servers/run/attempts.h"

namespace wick::run {

class Propagator {
 public:
  Propagator(Journal& journal, JobTable& jobs, Attempts& attempts)
      : journal_(journal), jobs_(jobs), attempts_(attempts) {}

  // Blocks until the journal closes.
  void run();

 private:
  // One pass over a job's children. News that comes meanwhile waits for the next.
  struct Round {
    std::shared_ptr<Job> job;
    Job::News news = {};
    uint64_t last_whole = 0;  // The children that have been told so far.
    uint64_t last_by_frame = 0;
  };

  void take_turn(Round round);
  // False once the job has nothing left to review or to tell.
  bool advance(Round& round);
  void tell_next(Round& round);

  Journal& journal_;
  JobTable& jobs_;
  Attempts& attempts_;
  std::deque<Round> rounds_;  // At most one for each job.
};

}  // namespace wick::run
