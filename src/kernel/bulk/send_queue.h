// The order in which a channel's waiting messages are sent. Short ones go first, and background ones count as
// longer than they are. So that none starves, the caller now and then asks for the oldest instead.
#pragma once

#include <algorithm>
#include <bit>
#include <map>

#include "kernel/wire/packet.h"
#include "wick/urgency.h"

namespace wick::kernel {

class SendQueue {
 public:
  using Place = std::pair<size_t, uint64_t>;  // A rank, and the order of arrival.

  // Messages of about the same size keep their order.
  Place add(Ticket ticket, size_t size, Urgency urgency) {
    const size_t rank = std::bit_width(size >> 12) / 2 + (urgency == Urgency::background ? 2 : 0);
    return waiting_.emplace(Place{rank, ++arrivals_}, ticket).first->first;
  }
  void remove(Place place) { waiting_.erase(place); }
  bool empty() const { return waiting_.empty(); }

  Ticket shortest() const { return waiting_.begin()->second; }
  Ticket oldest() const {
    auto found = waiting_.begin();
    for (auto each = found; each != waiting_.end(); each = waiting_.lower_bound({each->first.first + 1, 0})) {
      if (each->first.second < found->first.second) found = each;
    }
    return found->second;
  }

 private:
  std::map<Place, Ticket> waiting_;
  uint64_t arrivals_ = 0;
};

}  // namespace wick::kernel
