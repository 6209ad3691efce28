// A member whose state differs from the others' stops, and no other does.
#include <gmock/gmock.h>

#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr GroupId kGroup = 2;

class Digests : public ::testing::TestWithParam<uint64_t> {
 protected:
  void restart(ServerId server, std::optional<GroupId> miscounting_in) {
    rig_.kill(server);
    rig_.node(server).miscounts_in = miscounting_in;
    rig_.start(server);
    ASSERT_TRUE(rig_.await([&] { return rig_.node(server).replicas != nullptr; }));
  }

  void plant_bug(ServerId server, GroupId group) {
    restart(server, group);
    ASSERT_TRUE(rig_.await_settled());
  }

  bool has_stopped(ServerId server, GroupId group) {
    const GroupStatus status = rig_.node(server).replicas->status(group);
    return !status.voting && !status.trusted && status.waiting_for.contains("copy differs from the others'");
  }

  Rig rig_{GetParam(), {.log_file_bytes = 64 << 10, .kept_log_bytes = 32 << 10}};
};
INSTANTIATE_TEST_SUITE_P(, Digests, ::testing::ValuesIn(seeds(1)));

TEST_P(Digests, AFollowerThatDiffersStopsAndKeepsItsDataUntilItIsGivenABlankDisk) {
  rig_.run(3, [&](Rig::Client& client) {
    const ServerId odd = rig_.leader(kGroup) % 3 + 1;
    plant_bug(odd, kGroup);
    must(client.add(kGroup));
    ASSERT_TRUE(rig_.await([&] { return has_stopped(odd, kGroup); }, 2s));
    rig_.loop().sleep_for(1s);
    const uint64_t applied = rig_.node(odd).replicas->status(kGroup).applied;

    // It would need a snapshot after these, and its server's log goes on turning.
    restart(odd, std::nullopt);
    EXPECT_TRUE(has_stopped(odd, kGroup));
    for (int round = 0; round < 200; ++round) {
      for (const GroupId group : {kGroup, kRunGroup}) must(client.add(group, 2000));
    }
    rig_.loop().sleep_for(3s);
    EXPECT_EQ(rig_.node(odd).replicas->status(kGroup).applied, applied);
    EXPECT_GT(rig_.node(odd).replicas->status(kRunGroup).applied, 200);

    rig_.lose_power(odd);
    rig_.machine(odd).wipe_disk();
    rig_.start(odd);
    EXPECT_TRUE(rig_.await_settled());
    rig_.loop().sleep_for(3s);
    EXPECT_EQ(must(client.get(kGroup)), 201);
    EXPECT_EQ(rig_.total("outvoted"), 1);
  });
}

TEST_P(Digests, LeadersThatDifferGiveWayEvenIfEveryServerHasOne) {
  rig_.run(3, [&](Rig::Client& client) {
    std::map<ServerId, GroupId> led;
    for (GroupId group = 0; group < kFoundedGroups; ++group) led[rig_.leader(group)] = group;
    ASSERT_EQ(led.size(), 3);
    for (const auto& [server, group] : led) plant_bug(server, group);
    for (const auto& [server, group] : led) must(client.add(group));
    rig_.loop().sleep_for(2s);
    for (const auto& [server, group] : led) {
      EXPECT_TRUE(has_stopped(server, group));
      EXPECT_EQ(must(client.add(group)), 2);
    }
    EXPECT_EQ(rig_.total("outvoted"), 3);
  });
}

TEST_P(Digests, TwoThatDifferWaitForTheThirdToDecide) {
  rig_.run(3, [&](Rig::Client& client) {
    plant_bug(1, kGroup);
    rig_.kill(3);
    must(client.add(kGroup));
    rig_.loop().sleep_for(30s);
    EXPECT_GT(rig_.total("digests_differed"), 0);
    EXPECT_EQ(rig_.total("outvoted"), 0);
    EXPECT_FALSE(client.get(kGroup));
    EXPECT_FALSE(client.add(kGroup));
    EXPECT_THAT(rig_.node(2).replicas->status(kGroup).waiting_for, ::testing::HasSubstr("differ"));
    rig_.start(3);
    EXPECT_TRUE(rig_.await([&] { return has_stopped(1, kGroup); }));
    EXPECT_EQ(must(client.get(kGroup)), 1);
    EXPECT_EQ(rig_.total("outvoted"), 1);
  });
}

TEST_P(Digests, TheOperatorCanChooseBetweenTwoThatDiffer) {
  rig_.run(3, [&](Rig::Client& client) {
    plant_bug(1, kGroup);
    rig_.kill(3);
    must(client.add(kGroup));
    ASSERT_TRUE(rig_.await([&] { return !rig_.node(2).replicas->status(kGroup).voting; }));
    rig_.kill(1);
    must(rig_.recover({2}));
    EXPECT_EQ(must(client.get(kGroup)), 1);
  });
}

TEST_P(Digests, TheOperatorCanGoOnFromAMemberThatWasOutvoted) {
  rig_.run(3, [&](Rig::Client& client) {
    plant_bug(1, kGroup);
    must(client.add(kGroup));
    ASSERT_TRUE(rig_.await([&] { return has_stopped(1, kGroup); }));
    for (const ServerId server : {2, 3}) rig_.kill(server);
    must(rig_.recover({1}));
    EXPECT_EQ(must(client.get(kGroup)), 2);
  });
}

}  // namespace
}  // namespace wick::test
