// Every job, by id. Unfinished jobs are always in memory; finished ones are read from the store on demand.
// There is never more than one copy of a job, and it leaves memory only once all its changes have committed.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "servers/run/backlog.h"
#include "servers/run/environments.h"
#include "servers/run/job.h"
#include "servers/run/journal.h"

namespace wick::run {

std::unexpected<Error> no_such_job();

class JobTable {
 public:
  using Jobs = std::map<uint64_t, std::shared_ptr<Job>>;
  using Owners = std::map<std::string, std::set<uint64_t>>;

  JobTable(Loop& loop, Journal& journal, Backlog& backlog);

  // Returns the jobs that have an order still to be carried out.
  Result<std::vector<std::shared_ptr<Job>>> load();

  // These three may block. `not_found` if it has been forgotten.
  Result<std::shared_ptr<Job>> find(uint64_t id);
  // With those that have been forgotten, unless they succeeded.
  Result<Job::Parents> find_parents(const stored::Job& record);
  // Finished and forgotten ones too.
  Result<void> list_children(const Job& job, const std::function<void(uint64_t)>& visit);
  // Null if nothing is left of it, not even its outcome.
  Result<std::shared_ptr<Job>> find_remains(uint64_t id);

  const Jobs& unfinished() const { return queue_->jobs; }
  // Of those, the ones that have failed tasks or have kept ending.
  const Jobs& troubled() const { return queue_->troubled; }
  Environments& environments() { return environments_; }
  // Fails unless the account may have one more unfinished job, with that many tasks.
  Result<void> require_room(uint64_t account, uint64_t tasks);
  // The unfinished jobs under each run pass.
  const Owners& owners() const { return queue_->owners; }

  // Gives the job its id.
  void add(const std::shared_ptr<Job>& job, proto::Descriptor descriptor, Job::Parents parents);
  // After any change to a job: stages its records, wakes its waiters, and keeps the news for its children.
  void changed(Job& job);
  // Makes a change that may bring a finished job back to life, for which it needs its parents.
  void amend(Job& job, const Job::Parents& parents, const std::function<void()>& change);
  // Reviews one slice of these tasks now, leaves the rest to the propagator, and does what `changed` does.
  void review(Job& job, Span span);
  // For a finished job. What is stored of it stays for the sweeper.
  void forget(Job& job);

  // For the propagator: the next job with tasks to review or news to tell, if there is one.
  std::shared_ptr<Job> take_unsettled();
  void wait_for_unsettled() {
    unsettled_.wait_for([this] { return has_unsettled(); });
  }
  bool has_unsettled() const { return !queue_->unsettled.empty(); }
  void settled(Job& job);

  // Blocks until `holds`, which is asked again after each change to the job, or until the journal closes.
  void wait(const Job& job, const std::function<bool()>& holds, Instant deadline);
  // The same for a client that will ask again. Each holds a place at the port that submissions and reports
  // need too, so it returns at once if too many are waiting.
  void wait_if_room(const Job& job, const std::function<bool()>& holds, Instant deadline);
  // Wakes the job's waiters, after a change that is not stored.
  void wake(Job& job);
  // Wakes every waiter, once the journal has closed.
  void close();
  // Gives up the jobs, for the caller to free off the loop. The table cannot be used afterwards.
  std::shared_ptr<void> release() { return std::move(queue_); }

 private:
  // All that grows with the queue.
  struct Queue {
    ~Queue();

    Jobs jobs;
    Jobs troubled;
    Owners owners;
    std::deque<std::shared_ptr<Job>> unsettled;
    Jobs recent;  // Finished ones.
    std::deque<uint64_t> recent_order;
  };

  struct Load {
    uint64_t jobs = 0;  // Unfinished ones.
    uint64_t tasks = 0;
    uint64_t waits = 0;
  };

  struct Waiters {
    explicit Waiters(Loop& loop) : signal(loop) {}
    Signal signal;
    size_t count = 0;
  };

  std::shared_ptr<Job> in_memory(uint64_t id) const;
  Result<std::shared_ptr<Job>> load_job(stored::Job record);
  void enter(const std::shared_ptr<Job>& job);
  void count(uint64_t account, uint64_t Load::* what, int64_t change);
  void finish(Job& job);
  void reopen(Job& job);
  void gather_news(Job& job);
  void save(Job& job);
  void keep_recent(const std::shared_ptr<Job>& job);

  Loop& loop_;
  Journal& journal_;
  Backlog& backlog_;
  Environments environments_{loop_, journal_};
  uint64_t last_id_ = 0;
  uint64_t last_version_ = 0;

  std::unique_ptr<Queue> queue_ = std::make_unique<Queue>();
  Load total_;
  std::map<uint64_t, Load> loads_;  // By account.
  uint64_t recent_weight_ = 0;
  Semaphore reading_;
  Signal unsettled_;
  std::map<uint64_t, Waiters> waiters_;
};

}  // namespace wick::run
