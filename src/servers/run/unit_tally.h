// Some of the units of one counted limit, and the processors whose tasks hold them.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "wick/error.h"

namespace wick::run {

class UnitTally {
 public:
  void add(uint64_t processor, uint32_t units) {
    shared_total_ -= shared_on(processor);
    held_[processor].insert(units);
    total_ += units;
    shared_total_ += shared_on(processor);
  }

  void remove(uint64_t processor, uint32_t units) {
    std::multiset<uint32_t>& there = held_.at(processor);
    WICK_CHECK(there.contains(units));
    shared_total_ -= shared_on(processor);
    there.erase(there.find(units));
    if (there.empty()) held_.erase(processor);
    total_ -= units;
    shared_total_ += shared_on(processor);
  }

  // If the tasks on a processor share their units, it needs only as many as the one that asks for most.
  uint64_t total(bool shared) const { return shared ? shared_total_ : total_; }
  uint32_t shared_on(uint64_t processor) const {
    const auto there = held_.find(processor);
    return there == held_.end() ? 0 : *there->second.rbegin();
  }
  const std::map<uint64_t, std::multiset<uint32_t>>& by_processor() const { return held_; }

 private:
  std::map<uint64_t, std::multiset<uint32_t>> held_;  // What each task holds.
  uint64_t total_ = 0;
  uint64_t shared_total_ = 0;
};

}  // namespace wick::run
