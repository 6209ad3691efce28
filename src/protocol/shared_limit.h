// A limit that all users share, but that no one of them can use to shut the others out.
#pragma once

#include <algorithm>
#include <cstdint>

namespace wick {

struct SharedLimit {
  uint64_t limit = 0;
  uint64_t total = 0;  // In use by everybody.
  uint64_t own = 0;    // In use by the user who asks.

  void count(uint64_t amount, bool is_own) {
    total += amount;
    own += is_own ? amount : 0;
  }

  // Past the limit there is a quarter as much again, for users who have under a thirty-second of it.
  uint64_t room() const {
    const auto left = [](uint64_t most, uint64_t used) { return most - std::min(most, used); };
    return std::max(left(limit, total), std::min(left(limit / 32, own), left(limit + limit / 4, total)));
  }
};

}  // namespace wick
