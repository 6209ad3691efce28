#include "platform/linux/send_lanes.h"

#include "platform/linux/clock.h"
#include "platform/linux/helper_thread.h"

namespace wick {
namespace {

// With the loop's own core that makes four, which send about as fast as one core can receive.
constexpr size_t kMostLanes = 3;
// A burst that takes less time than this is sent by the loop, since waking another core would take longer.
constexpr Duration kWorthALane = 40us;
// Once this many bursts are waiting, the loop sends too, which slows down whoever is making them.
constexpr size_t kMostWaiting = 3;
// A lane that has not started by then is waiting for a core, so the loop sends its work instead.
constexpr Duration kLaneOverdue = 150us;

}  // namespace

SendLanes::SendLanes(Loop& loop, SpareCores& cores)
    : loop_(loop), cores_(cores), stand_in_timer_(loop, [this] { stand_in(); }) {}

SendLanes::~SendLanes() {
  std::unique_lock lock(mutex_);
  while (!waiting_.empty()) send_oldest(lock);
  stopping_ = true;
  called_.notify_all();
  ended_.wait(lock, [this] { return lanes_ == 0; });
}

void SendLanes::send(size_t packets, Task sending) {
  // Only bursts of this many packets are timed, since the fixed cost of the system call would make short ones
  // look expensive.
  constexpr int64_t kEnoughToJudge = 16;
  const auto count = static_cast<int64_t>(packets);
  Task timed = [this, count, sending = std::move(sending)]() mutable {
    const Duration start = read_clock(CLOCK_MONOTONIC);
    sending();
    if (count >= kEnoughToJudge)
      nanoseconds_per_packet_ = (read_clock(CLOCK_MONOTONIC) - start).count() / count;
  };
  if (count * Duration(nanoseconds_per_packet_) < kWorthALane) return timed();
  lend(std::move(timed));
}

void SendLanes::lend(Task sending) {
  if (!cores_.available(loop_.now())) return sending();
  ++unsent_;
  std::unique_lock lock(mutex_);
  waiting_.push_back(std::move(sending));
  if (waiting_.size() > kMostWaiting) send_oldest(lock);
  // Waking a thread costs as much as several packets, so the loop leaves that to a lane when it can.
  if (lanes_ == idle_lanes_) call_lane();
  lock.unlock();
  stand_in_timer_.start(loop_.now() + kLaneOverdue);
}

void SendLanes::call_lane() {
  if (idle_lanes_ > 0) {
    --idle_lanes_;
    ++calls_;
    called_.notify_one();
  } else if (lanes_ < std::min(kMostLanes, SpareCores::allowed()) &&
             start_helper_thread([this] { serve(); })) {
    ++lanes_;
  }
}

void SendLanes::send_oldest(std::unique_lock<std::mutex>& lock) {
  Task sending = std::move(waiting_.front());
  waiting_.pop_front();
  lock.unlock();
  cores_.time(sending);
  --unsent_;
  lock.lock();
}

void SendLanes::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    while (!waiting_.empty()) {
      if (waiting_.size() > 1) call_lane();
      send_oldest(lock);
    }
    ++idle_lanes_;
    called_.wait_for(lock, kHelperIdleLife, [this] { return stopping_ || calls_ > 0; });
    if (calls_ == 0) break;
    --calls_;
  }
  --idle_lanes_;
  --lanes_;
  ended_.notify_all();
}

void SendLanes::stand_in() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return;
  send_oldest(lock);
  stand_in_timer_.start(loop_.now());
}

}  // namespace wick
