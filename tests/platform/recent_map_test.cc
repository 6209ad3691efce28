#include "platform/recent_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace wick {
namespace {

// Few hashes make long runs of slots.
struct PoorHasher {
  size_t operator()(int key) const { return key % 23; }
};

TEST(RecentMap, KeepsExactlyThoseAddedLast) {
  for (const size_t most : {1, 4, 50}) {
    RecentMap<int, int, PoorHasher> map(most);
    std::deque<std::pair<int, int>> model;
    std::mt19937 dice(most);
    for (int step = 0; step < 20'000; ++step) {
      const auto key = static_cast<int>(dice() % (3 * most));
      auto known = std::ranges::find(model, key, &std::pair<int, int>::first);
      ASSERT_EQ(map.find(key) != nullptr, known != model.end());
      if (known == model.end()) {
        if (model.size() == most) model.pop_front();
        known = model.emplace(model.end(), key, 0);
      }
      ASSERT_EQ(++map[key], ++known->second);
    }
  }
}

}  // namespace
}  // namespace wick
