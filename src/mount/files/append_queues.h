// Lets one machine's appends to a log go to the servers one at a time, in the order in which they came.
//
// Of the saves that start from one version only one can win, and each loser costs the servers as much as the
// winner. So a processor sends one task into that race, and not all of them. It goes on without a pause while
// it wins, and stays away for longer each time that it loses, so that mostly one machine is trying.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "mount/files/inodes.h"

namespace wick::mount {

class AppendQueues {
  struct Queue;

 public:
  // It is only a courtesy, and lapses if its holder is stuck.
  class Turn {
   public:
    // Blocks, but not once `has_claim` holds. Those ahead would wait for that claim, and it for this save.
    Turn(Loop& loop, AppendQueues& queues, const PlaceKey& log, const std::function<bool()>& has_claim);
    Turn(const Turn&) = delete;

    bool has_waited() const { return has_waited_; }
    bool is_crowded() const { return has_waited_ || queue_.use_count() > 1; }
    // Gives the longest time for which to pause. A new version shows that the queue is not stuck.
    Duration note_loss(bool has_new_version);
    void note_win();

   private:
    Loop& loop_;
    std::shared_ptr<Queue> queue_;
    Semaphore::Held held_;
    bool has_waited_ = false;
    Timer lapse_;
  };

  bool is_in_use(const PlaceKey& log) const { return queues_.contains(log); }

 private:
  std::map<PlaceKey, std::weak_ptr<Queue>> queues_;
};

}  // namespace wick::mount
