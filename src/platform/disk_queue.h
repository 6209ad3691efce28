// Decides who uses one device next, so that a bulk of work never stands between the log and its disk.
//
// The device is given only what one hard disk can do in a sixth of a second, and the rest waits here, in
// order of priority. The log never waits here. Once one of its writes is taking long, nothing new is started,
// because a disk may put off a distant write for as long as it is given nearer work. No priority is starved.
#pragma once

#include <array>
#include <list>

#include "platform/disk.h"
#include "wick/threads.h"

namespace wick {

class DiskQueue {
 public:
  // A longer write takes several turns.
  static constexpr size_t kLongestRequest = 8 << 20;
  static constexpr size_t kMostWaiting = 4096;  // Of each priority.

  // The request has the device until this is destroyed.
  using Turn = std::shared_ptr<void>;

  explicit DiskQueue(Loop& loop) : loop_(loop) {}

  // `unavailable` if too many are waiting.
  Result<Turn> enter(DiskPriority priority, size_t bytes);

 private:
  struct Waiter {
    size_t cost = 0;
    Signal admitted;
    Turn turn = nullptr;
  };
  struct Line {
    std::list<Waiter*> waiters;
    int passed_over = 0;
  };

  bool is_log_waiting() const;
  bool fits(DiskPriority priority, size_t cost) const;
  std::optional<DiskPriority> next() const;
  Turn start(DiskPriority priority, size_t cost);
  void admit();
  Line& line(DiskPriority priority) { return lines_[std::to_underlying(priority)]; }

  Loop& loop_;
  std::array<Line, std::to_underlying(DiskPriority::scrub) + 1> lines_;
  std::list<Instant> log_writes_;  // When each began, oldest first.
  size_t running_ = 0;             // The cost of all other requests that have the device.
  size_t running_in_background_ = 0;
  Instant last_start_{};
};

}  // namespace wick
