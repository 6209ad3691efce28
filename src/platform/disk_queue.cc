#include "platform/disk_queue.h"

namespace wick {
namespace {

// A request costs its bytes, and those that a hard disk could have moved during a seek.
constexpr size_t kSeekCost = 3 << 19;
constexpr size_t kWindow = 32 << 20;
constexpr size_t kBackgroundWindow = kWindow / 2;
constexpr Duration kLogPatience = 20ms;
// A log that is always waiting still lets one request through this often.
constexpr Duration kLongestPause = 100ms;
constexpr int kMostPassedOver = 8;

bool is_background(DiskPriority priority) { return priority >= DiskPriority::repair; }

}  // namespace

bool DiskQueue::is_log_waiting() const {
  if (log_writes_.empty() || loop_.now() < log_writes_.front() + kLogPatience) return false;
  return running_ > 0 || loop_.now() < last_start_ + kLongestPause;
}

bool DiskQueue::fits(DiskPriority priority, size_t cost) const {
  return !is_background(priority) || running_in_background_ == 0 ||
         running_in_background_ + cost <= kBackgroundWindow;
}

std::optional<DiskPriority> DiskQueue::next() const {
  std::optional<DiskPriority> first;
  for (size_t index = 0; index < lines_.size(); ++index) {
    const auto priority = static_cast<DiskPriority>(index);
    const Line& line = lines_[index];
    if (line.waiters.empty() || !fits(priority, line.waiters.front()->cost)) continue;
    if (line.passed_over >= kMostPassedOver) return priority;
    if (!first) first = priority;
  }
  return first;
}

DiskQueue::Turn DiskQueue::start(DiskPriority priority, size_t cost) {
  const size_t in_background = is_background(priority) ? cost : 0;
  running_ += cost;
  running_in_background_ += in_background;
  last_start_ = loop_.now();
  return {this, [this, cost, in_background](void*) {
            running_ -= cost;
            running_in_background_ -= in_background;
            admit();
          }};
}

void DiskQueue::admit() {
  while (const std::optional<DiskPriority> priority = next()) {
    Line& chosen = line(*priority);
    Waiter& waiter = *chosen.waiters.front();
    if (is_log_waiting() || (running_ > 0 && running_ + waiter.cost > kWindow)) return;
    chosen.waiters.pop_front();
    for (Line& other : lines_) other.passed_over += &other > &chosen && !other.waiters.empty() ? 1 : 0;
    chosen.passed_over = 0;
    waiter.turn = start(*priority, waiter.cost);
    waiter.admitted.notify_one();
  }
}

Result<DiskQueue::Turn> DiskQueue::enter(DiskPriority priority, size_t bytes) {
  if (priority == DiskPriority::log) {
    return Turn(this, [this, write = log_writes_.insert(log_writes_.end(), loop_.now())](void*) {
      log_writes_.erase(write);
      admit();
    });
  }
  std::list<Waiter*>& waiters = line(priority).waiters;
  if (waiters.size() == kMostWaiting) return fail(Code::unavailable, "a server's disk has too much to do");
  Waiter waiter{kSeekCost + bytes, Signal(loop_)};
  const auto place = waiters.insert(waiters.end(), &waiter);
  const Finally leave([&] {
    if (!waiter.turn) waiters.erase(place);
  });
  for (admit(); !waiter.turn; admit()) {
    // Only time ends the pause for a log that is stuck.
    waiter.admitted.wait(loop_.now() + kLongestPause);
  }
  return waiter.turn;
}

}  // namespace wick
