// Whose volumes the catalogue makes them out to be, when they have no mark.
#include "node/disk/unmarked_parts.h"

#include <gtest/gtest.h>

#include "platform/random.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr ServerId kSelf = 3;

// The blobs in the owner's volumes. A share of them has since been moved off it.
std::vector<std::set<ServerId>> blobs_of(ServerId owner, ServerId servers, size_t count, double moved,
                                         Random& random) {
  std::vector<std::set<ServerId>> blobs(count);
  for (std::set<ServerId>& holders : blobs) {
    if (!random.chance(moved)) holders.insert(owner);
    while (holders.size() < 2) {
      if (const ServerId other = 1 + random.below(servers); other != owner) holders.insert(other);
    }
  }
  return blobs;
}

TEST(UnmarkedVolumes, AServersOwnAreAcceptedHoweverManyCopiesHaveMovedOffIt) {
  for (const uint64_t seed : seeds(500)) {
    Random random(seed);
    const double moved = std::array{1.0, 0.98, 0.5, 0.0}[random.below(4)];
    auto blobs = blobs_of(kSelf, 3 + random.below(3), 1 + random.below(256), moved, random);
    // Its settings lack the servers that joined after it.
    if (random.chance(0.5)) {
      for (std::set<ServerId>& holders : blobs) holders.erase(holders.upper_bound(kSelf), holders.end());
      std::erase(blobs, std::set<ServerId>());
    }
    EXPECT_EQ(owner_by_catalogue(blobs, kSelf), 0) << seed;
  }
}

TEST(UnmarkedVolumes, AnotherServersAreRecognised) {
  for (const uint64_t seed : seeds(100)) {
    Random random(seed);
    EXPECT_EQ(owner_by_catalogue(blobs_of(1, 3 + random.below(3), 200, 0, random), kSelf), 1) << seed;
  }
}

}  // namespace
}  // namespace wick::test
