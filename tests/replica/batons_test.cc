// Two servers of three go on after a restart, but only with the disks that they last ran with.
#include <gtest/gtest.h>

#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr GroupId kGroup = 2;

class Batons : public ::testing::TestWithParam<uint64_t> {
 protected:
  void stop_in_order(ServerId server) {
    bool stopped = false;
    rig_.machine(server).start([&] {
      rig_.node(server).replicas->hand_over();
      stopped = true;
    });
    ASSERT_TRUE(rig_.await([&] { return stopped; }));
    rig_.kill(server);
  }

  void lose_third() {
    rig_.kill(3);
    rig_.loop().sleep_for(2s);
  }

  // Server 2 gets the remembered disk. Nothing but its baton or its life could show that to it and server 3.
  void expect_old_disk_to_wait(Rig::Client& client, uint64_t count) {
    for (const ServerId server : {1, 2}) rig_.kill(server);
    rig_.machine(2).roll_back_disk();
    rig_.node(2).noted = rig_.node(2).saved = {};
    rig_.node(3).noted = rig_.node(3).saved = {};
    for (const ServerId server : {2, 3}) rig_.start(server);
    EXPECT_FALSE(client.get(kGroup));
    // Having run on that disk does not vouch for it.
    rig_.kill(2);
    rig_.start(2);
    EXPECT_FALSE(client.get(kGroup));
    rig_.start(1);
    EXPECT_EQ(must(client.get(kGroup)), count);
  }

  Rig rig_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(, Batons, ::testing::ValuesIn(seeds(1)));

TEST_P(Batons, EitherOrBothMayCrashWhileTheThirdIsDown) {
  rig_.run(3, [&](Rig::Client& client) {
    lose_third();
    uint64_t count = 0;
    for (const auto& crashing : std::vector<std::vector<ServerId>>{{2}, {1}, {1, 2}, {2}}) {
      for (const ServerId server : crashing) rig_.kill(server);
      for (const ServerId server : crashing) rig_.start(server);
      ++count;
      for (GroupId group = 0; group < kFoundedGroups; ++group)
        EXPECT_EQ(must(client.add(group, {}, 3s)), count);
    }
    rig_.start(3);
    EXPECT_TRUE(rig_.await_settled());
  });
}

TEST_P(Batons, APeerKeepsItThroughARebootAndItsOwnCrash) {
  rig_.run(3, [&](Rig::Client& client) {
    lose_third();
    for (const ServerId server : {1, 2}) {
      stop_in_order(server);
      rig_.lose_power(server);
      rig_.kill(3 - server);
      for (const ServerId each : {1, 2}) rig_.start(each);
      for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.add(group)), server);
    }
  });
}

TEST_P(Batons, ACopyThatWasMadeDuringAStopCannotUseItAgain) {
  rig_.run(3, [&](Rig::Client& client) {
    lose_third();
    stop_in_order(2);
    rig_.machine(2).remember_disk();
    rig_.start(2);
    must(client.add(kGroup));
    expect_old_disk_to_wait(client, 1);
  });
}

TEST_P(Batons, OneThatWasLeftOnAnotherMachineLapsesWithTheNextLife) {
  rig_.run(3, [&](Rig::Client& client) {
    rig_.loop().sleep_for(2s);
    rig_.kill(2);
    rig_.machine(2).remember_disk();
    const std::string left_behind = std::exchange(rig_.node(2).batons, "");
    rig_.start(2);
    ASSERT_TRUE(rig_.await_settled());
    lose_third();
    must(client.add(kGroup));
    rig_.kill(2);
    rig_.node(2).batons = left_behind;
    expect_old_disk_to_wait(client, 1);
  });
}

// Server 2 moves between two machines, and is given old disks, of which no count of frames tells.
TEST_P(Batons, NoCountIsGivenTwiceWhateverHappensToOneServer) {
  rig_.run(3, [&](Rig::Client& client) {
    const auto one_in = [&](uint64_t number) { return rig_.loop().random_below(number) == 0; };
    std::string on_other_machine;
    uint64_t highest = 0;
    rig_.machine(2).remember_disk();
    for (int round = 0; round < 60; ++round) {
      const ServerId absent = rig_.loop().random_below(4);
      for (const ServerId server : {2, 1, 3}) {
        if (server != absent && one_in(2)) continue;
        rig_.node(server).replicas != nullptr&& one_in(2) ? stop_in_order(server) : rig_.kill(server);
        rig_.node(server).noted = rig_.node(server).saved = {};
      }
      if (!rig_.node(2).running) {
        if (one_in(3)) rig_.machine(2).roll_back_disk();
        if (one_in(2)) rig_.machine(2).remember_disk();
        if (one_in(3)) std::swap(rig_.node(2).batons, on_other_machine);
      }
      for (const ServerId server : {1, 2, 3}) {
        if (server != absent) rig_.start(server);
      }
      if (const auto count = client.add(kGroup, {}, 1ms * (1 + rig_.loop().random_below(4000)))) {
        ASSERT_GT(*count, std::exchange(highest, *count));
        rig_.loop().sleep_for(600ms);
      }
    }
    for (const ServerId server : {1, 2, 3}) rig_.start(server);
    EXPECT_GE(must(client.get(kGroup)), highest);
    EXPECT_TRUE(rig_.await_settled()) << rig_.describe();
    EXPECT_GT(rig_.total("recoveries_by_baton"), 0);
  });
}

}  // namespace
}  // namespace wick::test
