// The tasks that one retry with its dependants is doing again, or that wait for those. Whatever was made from
// one of them is stale too.
#pragma once

#include <map>
#include <vector>

#include "servers/run/job.h"

namespace wick::run {

class StaleTasks {
 public:
  // A job's tasks must be added in rising order.
  void add(const Job& job, uint32_t task) {
    std::vector<Span>& spans = spans_[job.id()];
    if (spans.empty() || spans.back().end != task) spans.push_back({task, task});
    ++spans.back().end;
  }

  bool any(const Job& job, Span span) const {
    const auto spans = spans_.find(job.id());
    if (spans == spans_.end() || span.empty()) return false;
    const auto next = std::ranges::upper_bound(spans->second, span.first, {}, &Span::end);
    return next != spans->second.end() && next->first < span.end;
  }

  size_t jobs() const { return spans_.size(); }

 private:
  std::map<uint64_t, std::vector<Span>> spans_;  // By job.
};

}  // namespace wick::run
