// The jobs that may have an *extra slot*: one beyond a processor's own, so that somebody who is waiting for a
// single command need not wait for a frame to end, and no frame is stopped. They queue for ordinary slots
// too.
#pragma once

#include <functional>
#include <map>

#include "servers/run/job.h"

namespace wick::run {

class ExtraQueue {
 public:
  void update(Job& job, bool may_start);
  // Call it as each attempt takes an extra slot, and as it leaves it.
  void add_use(uint64_t account, int64_t slots);
  // Offers a few jobs of a few users, those with the fewest extra slots first, until one is taken. The next
  // call goes on with other users. `take` must not change the queue.
  void offer(size_t processors, const std::function<bool(Job&)>& take);

 private:
  struct User {
    int64_t in_use = 0;
    uint64_t turn = 0;
    std::map<uint64_t, Job*> jobs;
  };

  void change(uint64_t account, const std::function<void(User&)>& how);

  std::map<uint64_t, User> users_;
  std::map<std::pair<int64_t, uint64_t>, uint64_t> turns_;  // The accounts with jobs, by use and turn.
  uint64_t last_turn_ = 0;
};

}  // namespace wick::run
