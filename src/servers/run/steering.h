// Kills, skips and retries. One can touch every task of a job and every job after it, so it is carried out a
// slice at a time. It is still atomic: the order is stored in the job's record first, a new leader carries it
// out again, and until it is erased the job starts no task, does not finish and is shown to nobody.
#pragma once

#include "servers/run/attempts.h"
#include "servers/run/dependencies.h"

namespace wick::run {

class Steering {
 public:
  Steering(Loop& loop, Journal& journal, JobTable& jobs, Attempts& attempts)
      : loop_(loop), journal_(journal), jobs_(jobs), attempts_(attempts), ended_(loop), threads_(loop) {}

  // Takes over the orders that earlier leaders left.
  void resume(const std::vector<std::shared_ptr<Job>>& jobs);
  void close();

  // Returns how many tasks the order changes. Running ones end once their processes have. It may block, but
  // not once it has staged the order. `by_attempt` is the caller's `Request::attempt`.
  Result<uint32_t> begin(const std::shared_ptr<Job>& job, const stored::Order& order,
                         uint64_t by_attempt = 0);
  Result<uint32_t> kill(const std::shared_ptr<Job>& job, std::string why, uint64_t by_attempt = 0);
  // Blocks while an order that has begun may still change what the job shows.
  void wait_until_settled(const Job& job);

 private:
  // One pass over a job's tasks for an order.
  struct Pass {
    const stored::Order& order;
    std::vector<Chunk> frames;

    bool names(const Job& job, uint32_t task) const;
    // What the task becomes, if the order changes it.
    std::optional<Progress> outcome(const Job& job, const Prerequisites& parents, uint32_t task) const;
  };

  Result<uint32_t> count(const Job& job, const Job::Parents& parents, const Pass& pass);
  // These two remove one slice from the front of `rest`.
  Span take_slice(Span& rest, const Pass& pass, const Prerequisites& parents);
  void apply(Job& job, const Pass& pass, Span& rest);
  void start_thread(const std::shared_ptr<Job>& job, Span rest);
  Result<void> carry_out(Job& job, Span rest);
  Result<void> find_stale(const Job& job, const Pass& pass, StaleTasks& stale);
  Result<void> review_descendants(const Job& job, StaleTasks& stale);
  Result<void> review_descendant(Job& job, const stored::Order& order, StaleTasks& stale);
  void follow_stale(Job& job, Span slice, bool redo, StaleTasks& stale);
  void end(Job& job);

  Loop& loop_;
  Journal& journal_;
  JobTable& jobs_;
  Attempts& attempts_;
  std::map<uint64_t, uint64_t> reviving_;  // The jobs whose orders reach their descendants, as they began.
  uint64_t begun_ = 0;
  Signal ended_;
  Threads threads_;
};

}  // namespace wick::run
