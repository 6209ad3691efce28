#include "platform/timer_heap.h"

#include <algorithm>

namespace wick {

TimerHeap::~TimerHeap() {
  for (const Entry& entry : entries_) entry.timer->position_ = Timer::kNowhere;
}

void TimerHeap::set(Timer& timer, Instant when) {
  if (timer.position_ == Timer::kNowhere) {
    timer.position_ = entries_.size();
    entries_.emplace_back();
  }
  settle({when, next_order_++, &timer}, timer.position_);
}

void TimerHeap::remove(Timer& timer) {
  const size_t hole = std::exchange(timer.position_, Timer::kNowhere);
  const Entry last = entries_.back();
  entries_.pop_back();
  if (hole < entries_.size()) settle(last, hole);
}

void TimerHeap::fire(Instant now) {
  const uint64_t first_new = next_order_;
  while (!entries_.empty() && entries_.front().when <= now) {
    Timer& timer = *entries_.front().timer;
    if (entries_.front().order >= first_new) {
      if (entries_.front().when == now) return;
      // A timer that is set in the past counts as due now, or one that always did so would starve the older
      // timers.
      set(timer, now);
      continue;
    }
    remove(timer);
    timer.callback_();
  }
}

// Moves the hole up or down to where `entry` belongs.
void TimerHeap::settle(Entry entry, size_t hole) {
  while (hole > 0 && entry < entries_[(hole - 1) / kFanOut]) {
    const size_t parent = (hole - 1) / kFanOut;
    put(entries_[parent], hole);
    hole = parent;
  }
  for (size_t first = hole * kFanOut + 1; first < entries_.size(); first = hole * kFanOut + 1) {
    const auto children = std::span(entries_).subspan(first, std::min(kFanOut, entries_.size() - first));
    const size_t least = first + (std::min_element(children.begin(), children.end()) - children.begin());
    if (entry < entries_[least]) break;
    put(entries_[least], hole);
    hole = least;
  }
  put(entry, hole);
}

void TimerHeap::put(const Entry& entry, size_t position) {
  entries_[position] = entry;
  entry.timer->position_ = position;
}

}  // namespace wick
