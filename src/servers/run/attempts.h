// The life of an attempt: placed, committed, started, ended, recorded.
//
// No processor is told to start an attempt before it is committed, and a processor starts each epoch once.
// An attempt that may still be changing names is fenced before its ending is recorded, and only a recorded
// ending frees its slot, allows a retry or is shown to anyone.
#pragma once

#include <map>
#include <memory>

#include "servers/common/context.h"
#include "servers/run/job_table.h"
#include "servers/run/scheduler.h"

namespace wick::run {

struct Attempt {
  stored::Placement record;
  std::shared_ptr<Job> job;
  bool never_started = false;  // This leader placed it, and has not yet told it to start.
  bool started = false;        // Its processor has said so.
  uint64_t generation = 0;     // That its processor has confirmed.
  bool ending = false;
  bool gone = false;

  uint64_t epoch() const { return record.fence().epoch(); }
  uint32_t task() const { return record.attempt().task(); }
};

class Attempts {
 public:
  Attempts(ServerContext& context, Journal& journal, JobTable& jobs, Backlog& backlog, Pool& pool);

  // Takes over those that earlier leaders placed.
  Result<void> load();
  // Cancels every thread, once the journal has closed.
  void close();

  // Fills free slots with ready tasks. Never blocks.
  void dispatch();

  std::shared_ptr<Attempt> find(uint64_t epoch) const;
  // Its task becomes `as`, unless it has already succeeded.
  void stop(const std::shared_ptr<Attempt>& attempt, Progress as);
  // Blocks until the job's processes are at its present generation or have ended. False if the reign ends.
  bool revoke_processes(const Job& job);
  // Never blocks. The first ending stands, except that the processor's own replaces LOST.
  void end(const std::shared_ptr<Attempt>& attempt, proto::Ending ending);
  void wait_until_recorded(const Attempt& attempt);
  // Ends every attempt on the processor as LOST.
  void lose_all(const Processor& processor, std::string_view what_happened);

 private:
  void place(const Scheduler::Choice& choice);
  std::shared_ptr<Attempt> enter(stored::Placement record, std::shared_ptr<Job> job);
  void leave(Attempt& attempt);
  Processor& processor_of(const Attempt& attempt) { return pool_.at(attempt.record.fence().processor()); }

  Result<proto::Launch> describe(Attempt& attempt);
  void launch(Attempt& attempt);
  Result<bool> commit_and_prepare(Attempt& attempt);
  void withdraw(Attempt& attempt);
  void deliver(Attempt& attempt, const std::function<Result<proto::Nothing>(const Capability&, Via)>& send);
  void send_stop(const std::shared_ptr<Attempt>& attempt);
  void lose(const std::shared_ptr<Attempt>& attempt, std::string_view what_happened);
  void fence_ended();
  void record(Attempt& attempt);
  Progress judge(Attempt& attempt);

  ServerContext& context_;
  Loop& loop_;
  Journal& journal_;
  JobTable& jobs_;
  Backlog& backlog_;
  Pool& pool_;
  Scheduler scheduler_;

  uint64_t last_epoch_ = 0;
  std::map<uint64_t, std::shared_ptr<Attempt>> attempts_;
  std::vector<std::shared_ptr<Attempt>> to_fence_;
  Signal fence_needed_;
  Signal fenced_;
  Signal launched_;
  Threads threads_;
};

}  // namespace wick::run
