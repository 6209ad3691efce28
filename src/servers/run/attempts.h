// The life of an attempt: placed, committed, started, ended, recorded.
//
// No processor is told to start an attempt before it is committed, and a processor starts each epoch once.
// An attempt that may still be changing names is fenced before its ending is recorded, and only a recorded
// ending frees its slot, allows a retry or is shown to anyone.
#pragma once

#include <map>
#include <memory>

#include "servers/common/context.h"
#include "servers/run/blame.h"
#include "servers/run/job_table.h"
#include "servers/run/ledger.h"
#include "servers/run/scheduler.h"

namespace wick::run {

inline constexpr std::string_view kOwnerRemoved = "its owner's login was revoked";

class Attempts {
 public:
  using Placements = std::map<uint64_t, std::shared_ptr<Placement>>;  // By epoch.

  Attempts(ServerContext& context, Journal& journal, JobTable& jobs, Backlog& backlog, Pool& pool,
           Limits& limits);

  // Takes over those that earlier leaders placed.
  Result<void> load();
  // Cancels every thread, once the journal has closed.
  void close();

  // Fills free slots with ready tasks, in later turns if there are many. Never blocks.
  void dispatch();
  // Stops tasks to make room for the first rushed job that may do so and is still waiting. Never blocks.
  void preempt();

  // The scheduler waits for a new service to end, since one that keeps ending would chase its plans away.
  // Call this often, so that it stops waiting for those that do not.
  void note_lasting_services(Processor& processor);

  // A processor has been given this epoch, so all later ones must be higher.
  void pass_epoch(uint64_t epoch);
  uint64_t take_epoch() { return ++last_epoch_; }

  Result<std::shared_ptr<const proto::Descriptor>> descriptor_of(Job& job);

  std::shared_ptr<Placement> find(uint64_t epoch) const;
  // For one that has not ended. A loss is then recorded once this lease has run out, and withholds nothing.
  void renew_units(Placement& attempt);
  // For a call that shows this `Request::attempt`: `fenced` if that has ended. It blocks only to refuse.
  Result<void> admit_caller(uint64_t epoch);
  // Its task becomes `as`. KILLED and SKIPPED give way if it has already succeeded.
  void stop(uint64_t epoch, Progress as);
  // Blocks until the job's processes are at its present generation or have ended. False if the reign ends.
  bool revoke_processes(const Job& job);
  // Never blocks. The first ending stands, except that the processor's own replaces LOST.
  void end(const std::shared_ptr<Placement>& attempt, proto::Ending ending);
  void wait_until_recorded(const Placement& attempt);
  // These end one attempt, or all on the processor, as LOST.
  void lose(const std::shared_ptr<Placement>& attempt, std::string_view what_happened);
  void lose_all(const Processor& processor, std::string_view what_happened);
  // Whatever their processors report later.
  void lose_all_to_recovery();

 private:
  void place(const Scheduler::Choice& choice);
  std::shared_ptr<Placement> enter(stored::Placement record, const std::shared_ptr<Job>& job);
  void leave(Placement& attempt);
  void forget_victim(uint64_t epoch);
  Processor& processor_of(const Placement& attempt) { return pool_.at(attempt.processor()); }

  Result<size_t> order_size(Job& job);
  Result<proto::Launch> describe(Placement& attempt);
  void prepare_understudies(const Job& job, proto::Launch launch);
  void launch(Placement& attempt);
  Result<bool> commit_and_prepare(Placement& attempt);
  void withdraw(Placement& attempt);
  using Send = std::function<Result<proto::Nothing>(const Capability&, Via)>;
  void deliver(Placement& attempt, const Send& send, Duration patience);
  void deliver_large(Placement& attempt, const Send& send, Semaphore::Held place);
  void send_stop(const std::shared_ptr<Placement>& attempt);
  void fence_ended();
  void fence(std::vector<std::shared_ptr<Placement>> batch, Threads& batches);
  void record(Placement& attempt);

  ServerContext& context_;
  Loop& loop_;
  Journal& journal_;
  JobTable& jobs_;
  Backlog& backlog_;
  Pool& pool_;
  Limits& limits_;
  Scheduler scheduler_;
  Blame blame_;
  Ledger ledger_;
  Semaphore large_orders_;  // Counts the bytes of those that are on their way.

  uint64_t last_epoch_ = 0;
  Placements attempts_;
  std::map<uint64_t, std::set<uint64_t>> victims_;  // The epochs that are being pre-empted, by rushed job.
  std::vector<std::shared_ptr<Placement>> to_fence_;
  Signal fence_needed_;
  Signal fenced_;
  Signal launched_;
  Timer dispatch_later_;
  Threads threads_;
};

}  // namespace wick::run
