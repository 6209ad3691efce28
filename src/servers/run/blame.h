// Decides which processors are set aside. Unless it could not even build a sandbox, a failure counts against
// one only once the task has done better elsewhere, and only if the processor has had no success since.
// Users' programs can fail in any pattern, so one user's failures never cost the others much of the pool.
#pragma once

#include <map>

#include "servers/run/job.h"
#include "servers/run/pool.h"

namespace wick::run {

class Blame {
 public:
  Blame(Loop& loop, Pool& pool) : loop_(loop), pool_(pool) {}

  void count_success(Job& job, uint32_t task, Processor& processor);
  // Adds it to the job's `failed_on`.
  void count_failure(Job& job, uint32_t task, Processor& processor, const proto::Ending& ending);

 private:
  void settle(const Job& job, Job::Failure& failure);
  void strike(Processor& processor, const Job& job, bool false_start);
  bool may_set_aside(const Processor& processor);
  bool is_flaky(uint64_t similarity) const;
  void note_flaky(uint64_t similarity);

  Loop& loop_;
  Pool& pool_;
  // Until when, by similarity. Such work has failed on a processor that turned out to be sound.
  std::map<uint64_t, Instant> flaky_;
};

}  // namespace wick::run
