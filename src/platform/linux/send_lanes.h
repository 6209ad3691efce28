// Lends a socket other cores for its bursts. Where the network card cannot split a burst, Linux spends
// microseconds on each packet, and one core that did all of that would be the limit of every transfer.
//
// Bursts are started in order, but several are on their way at once, so they may overtake each other.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "platform/linux/spare_cores.h"
#include "wick/loop.h"

namespace wick {

class SendLanes {
 public:
  SendLanes(Loop& loop, SpareCores& cores);
  ~SendLanes();

  // A burst that is cheap to send has gone before this returns.
  void send(size_t packets, Task sending);
  // Leaves any other sending to a lane, or does it now if there is no core to spare.
  void lend(Task sending);
  bool busy() const { return unsent_ > 0; }

 private:
  void send_oldest(std::unique_lock<std::mutex>& lock);
  void call_lane();
  void serve();
  void stand_in();

  Loop& loop_;
  SpareCores& cores_;
  std::atomic<int64_t> nanoseconds_per_packet_ = 0;
  std::atomic<size_t> unsent_ = 0;
  Timer stand_in_timer_;

  std::mutex mutex_;
  std::condition_variable called_;
  std::condition_variable ended_;
  std::deque<Task> waiting_;
  size_t lanes_ = 0;
  size_t idle_lanes_ = 0;
  size_t calls_ = 0;  // Lanes that have been woken, and are no longer counted as idle.
  bool stopping_ = false;
};

}  // namespace wick
