// How long each holder has lately taken over this node's parts. A job's threads would otherwise all end up
// waiting for the slowest server, and the pool would read no faster than that one's share allows.
#pragma once

#include <set>
#include <unordered_map>

#include "protocol/cluster.h"
#include "wick/threads.h"

namespace wick::files {

class HolderTimes {
 public:
  explicit HolderTimes(Loop& loop) : loop_(loop) {}

  // The read counts as under way for as long as this lives, and then as having taken that long.
  auto time(ServerId holder) {
    Times& times = holders_[holder];
    return Finally([this, &times, read = times.under_way.insert(loop_.now())] {
      const Duration took = loop_.now() - *read;
      times.under_way.erase(read);
      times.usual = faded(times) + (took - faded(times)) / 4;
      times.learnt = loop_.now();
      usual_ += (std::min(took, 4 * usual_) - usual_) / 16;
    });
  }

  Duration expected(ServerId holder) {
    const Times& times = holders_[holder];
    return std::max(faded(times),
                    times.under_way.empty() ? Duration() : loop_.now() - *times.under_way.begin());
  }
  // Of all holders, with little weight for the slow ones.
  Duration usual() const { return usual_; }

 private:
  // A holder that is avoided gives no new times, so its old ones fade.
  static constexpr Duration kHalfLife = 1s;

  struct Times {
    Duration usual{};
    Instant learnt{};
    std::multiset<Instant> under_way;
  };

  Duration faded(const Times& times) const {
    return times.usual / (int64_t{1} << std::min<int64_t>((loop_.now() - times.learnt) / kHalfLife, 32));
  }

  Loop& loop_;
  std::unordered_map<ServerId, Times> holders_;
  Duration usual_ = 10ms;
};

}  // namespace wick::files
