// When a batch gives up on the servers. A task that only computes loses nothing by an outage, so the time
// runs only while somebody waits for the batch.
#pragma once

#include <functional>
#include <list>

#include "wick/session.h"
#include "wick/threads.h"

namespace wick::mount {

class BatchDeadline {
 public:
  BatchDeadline(const Client& client, Loop& loop) : client_(client), loop_(loop) {}

  // Each batch has the whole time.
  void begin_batch() { began_ = loop_.now(); }
  Instant get() const;

  // The time runs while `wait` does. A program's call has the ordinary timeout, and anything else much
  // longer.
  void count_during(const std::function<void()>& wait);
  // Gives `send` a client whose calls last until the deadline, and cancels it if that is brought forward and
  // passes.
  Result<void> limit(const std::function<Result<void>(const Client&)>& send);

 private:
  struct Waiter {
    Instant since;
    Duration patience;
  };

  const Client& client_;
  Loop& loop_;
  Instant began_;
  std::list<Waiter> waiters_;
  Signal changed_{loop_};
};

}  // namespace wick::mount
