// Which of two rosters a node keeps, in whatever order it hears of them.
#include <gtest/gtest.h>

#include "client/locate/cluster_map.h"
#include "platform/random.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

proto::ClusterMap roster(uint64_t version, int servers) {
  proto::ClusterMap map;
  map.set_version(version);
  for (int id = 1; id <= servers; ++id) map.add_servers()->set_id(id);
  return map;
}

void expect_kept(const proto::ClusterMap& wanted, std::vector<proto::ClusterMap> others, Random& random) {
  others.push_back(wanted);
  proto::ClusterMap map;
  while (!others.empty()) {
    std::swap(others[random.below(others.size())], others.back());
    merge_map(map, others.back());
    others.pop_back();
  }
  EXPECT_EQ(map.version(), wanted.version());
  EXPECT_EQ(map.servers_size(), wanted.servers_size());
}

TEST(Rosters, OneFromAnOldDiskNeverReplacesTheLatest) {
  for (const uint64_t seed : seeds(100)) {
    Random random(seed);
    std::vector<proto::ClusterMap> others{roster(0, 9)};
    proto::ClusterMap latest = roster(1, 1);
    for (int change = 0; change < 8; ++change) {
      others.push_back(latest);
      const bool joins = random.chance(0.5);
      if (joins) others.push_back(roster(latest.version() + random.below(100), latest.servers_size()));
      latest = roster(latest.version() + 1, latest.servers_size() + (joins ? 1 : 0));
    }
    expect_kept(latest, others, random);

    // The operator has given up on some servers, and has changed a roster that lacks them.
    others.push_back(latest);
    expect_kept(roster((1 << 30) + random.below(1 << 30), 2), others, random);
  }
}

}  // namespace
}  // namespace wick::test
