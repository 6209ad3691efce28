// The requests of one port that wait for a thread. Favoured peers' go first, and then the classes in order,
// except that every few turns go round all the classes, so that none starves.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "wick/kernel.h"

namespace wick::kernel {

class RequestQueue {
 public:
  bool empty() const { return size_ == 0; }
  // How many would go before a request of that class that arrived now.
  size_t ahead_of(Urgency urgency) const {
    size_t count = favoured_.size();
    for (size_t index = 0; index <= static_cast<size_t>(urgency); ++index) count += classes_[index].size();
    return count;
  }

  void push(Request&& request, bool favoured) {
    (favoured ? favoured_ : classes_[static_cast<size_t>(request.urgency)]).push_back(std::move(request));
    ++size_;
  }

  // It must not be empty.
  Request pop() {
    std::deque<Request>& lane = favoured_.empty() ? next_class() : favoured_;
    Request request = std::move(lane.front());
    lane.pop_front();
    --size_;
    return request;
  }

 private:
  static constexpr size_t kTurnsForEachShared = 4;

  std::deque<Request>& next_class() {
    const bool shared = ++turns_ % kTurnsForEachShared == 0;
    size_t index = shared ? last_shared_ + 1 : 0;
    while (classes_[index % kUrgencies].empty()) ++index;
    if (shared) last_shared_ = index % kUrgencies;
    return classes_[index % kUrgencies];
  }

  std::deque<Request> favoured_;
  std::array<std::deque<Request>, kUrgencies> classes_;
  size_t size_ = 0;
  size_t turns_ = 0;
  size_t last_shared_ = 0;
};

}  // namespace wick::kernel
