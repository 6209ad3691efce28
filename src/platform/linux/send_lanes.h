// Lends a socket other cores for its bursts. Where the network card cannot split a burst, Linux spends
// microseconds on each packet, and one core that did all of that would be the limit of every transfer.
//
// Bursts are started in order, but several are on their way at once, so they may overtake each other.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <span>

#include "wick/loop.h"

namespace wick {

class SendLanes {
 public:
  // Called from several system threads at once.
  using Sender = std::function<void(Address to, std::span<const uint8_t> bytes, size_t size)>;

  SendLanes(Loop& loop, Sender sender);
  ~SendLanes();

  // As `Socket::send_many`. Cheap bursts are sent before it returns.
  void send(Address to, std::span<const uint8_t> bytes, size_t size);
  // Leaves any other sending to a lane, or does it now if this process has only one core.
  void lend(Task sending);
  static bool available();
  bool busy() const { return unsent_ > 0; }

 private:
  void send_timed(Address to, std::span<const uint8_t> bytes, size_t size);
  void send_oldest(std::unique_lock<std::mutex>& lock);
  void call_lane();
  void serve();
  void stand_in();

  Loop& loop_;
  Sender sender_;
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
