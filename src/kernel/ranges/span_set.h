// A set of an answer's bytes, as spans in order.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "kernel/ranges/ranges.h"

namespace wick::kernel {

class SpanSet {
 public:
  SpanSet() = default;
  explicit SpanSet(uint32_t size) : spans_{RangeSpan{0, size}} {}

  bool empty() const { return spans_.empty(); }
  size_t count() const { return spans_.size(); }
  RangeSpan front() const { return spans_.front(); }

  // False if none of it was in the set.
  bool remove(RangeSpan gone) {
    auto each = std::ranges::upper_bound(spans_, gone.begin, {}, &RangeSpan::end);
    const bool was_there = each != spans_.end() && each->begin < gone.end;
    while (each != spans_.end() && each->begin < gone.end) {
      if (each->begin < gone.begin) {
        const RangeSpan before{std::exchange(each->begin, gone.begin), gone.begin};
        each = spans_.insert(each, before) + 1;
      } else if (each->end > gone.end) {
        each->begin = gone.end;
      } else {
        each = spans_.erase(each);
      }
    }
    return was_there;
  }

  bool meets(RangeSpan span) const {
    const auto next = std::ranges::upper_bound(spans_, span.begin, {}, &RangeSpan::end);
    return span.size() > 0 && next != spans_.end() && next->begin < span.end;
  }

  // Adds what the other set has within the bounds.
  void add_from(const SpanSet& other, RangeSpan bounds) {
    remove(bounds);
    auto place = std::ranges::upper_bound(spans_, bounds.begin, {}, &RangeSpan::end);
    for (const RangeSpan span : other.spans_) {
      const RangeSpan part{std::max(span.begin, bounds.begin), std::min(span.end, bounds.end)};
      if (part.begin < part.end) place = spans_.insert(place, part) + 1;
    }
  }

 private:
  boost::container::small_vector<RangeSpan, 4> spans_;
};

}  // namespace wick::kernel
