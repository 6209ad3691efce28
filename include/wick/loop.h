// An event loop with cooperative threads (fibers), and the source of time, randomness and sockets for
// everything that runs on it. One form runs on Linux and one in the simulator.
//
// Everything made from a loop belongs to the one system thread that runs it, so needs no locks. A function
// that "blocks" suspends only the calling Wick thread, and must be called from one.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "wick/address.h"
#include "wick/detail/link.h"
#include "wick/error.h"
#include "wick/time.h"

namespace wick {

class Scheduler;
class Socket;

using Task = std::move_only_function<void()>;

class Loop {
 public:
  Loop();
  virtual ~Loop();

  virtual Instant now() const = 0;
  // Nanoseconds since 1970. It can jump, so it is for display and file times only.
  virtual int64_t wall_time() const = 0;

  // How much processor time the loop has used, apart from waiting. It costs a system call.
  virtual Duration time_worked() const = 0;

  // Fit for keys on Linux; seeded in the simulator.
  virtual void fill_random(std::span<uint8_t> out) = 0;
  // Cheap and not secret: for jitter and choices. `bound` must not be 0.
  uint64_t random_below(uint64_t bound);

  // Port 0 takes any free port.
  virtual Result<std::unique_ptr<Socket>> bind(Address address) = 0;

  // Blocks while `work` runs on another system thread. For disk waits, foreign code and long computation.
  // Cancelling the caller waits for `work` to end, so it may use the caller's stack.
  virtual void offload(Task work) = 0;

  void sleep_until(Instant when);
  void sleep_for(Duration time) { sleep_until(now() + time); }
  // Blocks until packets, timers and the other ready threads have had a turn.
  void yield();

  // A named figure of this node, for monitoring and for tests of rare paths. The reference stays valid, so
  // hot paths keep it. Names ending in `_total` only rise; the others are gauges.
  int64_t& counter(std::string_view name);
  const std::map<std::string, int64_t, std::less<>>& counters() const { return counters_; }

  // For the platform layer only.
  Scheduler& scheduler() { return *scheduler_; }

 private:
  std::unique_ptr<Scheduler> scheduler_;
  std::map<std::string, int64_t, std::less<>> counters_;
  uint64_t random_state_ = 0;
};

// Calls back from the loop, outside any Wick thread, so the callback must not block.
class Timer : private detail::Link {
 public:
  Timer(Loop& loop, Task callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  // Replaces any earlier setting.
  void start(Instant when);
  // Fires once the threads that are ready have run, before the loop sleeps: the moment to send a batch.
  void start_when_idle();
  void stop();
  bool running() const { return position_ != kNowhere || linked(); }

 private:
  friend class detail::Link;
  friend class Scheduler;
  friend class TimerHeap;
  static constexpr size_t kNowhere = SIZE_MAX;

  Scheduler& scheduler_;
  Task callback_;
  // The timer's place in the loop's heap. An idle timer is in a list instead, by its link.
  size_t position_ = kNowhere;
};

}  // namespace wick
