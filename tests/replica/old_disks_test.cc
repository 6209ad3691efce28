// Old disks that asking a majority cannot make good: the founder's from before the others joined, and one
// beside a second bad disk.
#include <gtest/gtest.h>

#include "platform/random.h"
#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr GroupId kGroup = kFirstNameGroup;

void add_to_all(Rig::Client& client, int times) {
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    for (int i = 0; i < times; ++i) must(client.add(group));
  }
}

void expect_all_at(Rig& rig, Rig::Client& client, uint64_t value) {
  ASSERT_TRUE(rig.await_settled()) << rig.describe();
  for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.get(group)), value);
}

void stop_all(Rig& rig) {
  for (const auto& node : rig.nodes()) rig.lose_power(node.id);
}

void start_all(Rig& rig) {
  for (const auto& node : rig.nodes()) rig.start(node.id);
}

// Every group is at 1 on the founder's remembered disk, and at 3 in the end.
void outgrow_the_founder(Rig& rig, Rig::Client& client, size_t servers) {
  add_to_all(client, 1);
  rig.machine(1).remember_disk();
  while (rig.nodes().size() < servers) rig.add_server();
  ASSERT_TRUE(rig.await_settled()) << rig.describe();
  add_to_all(client, 2);
}

TEST(OldDisks, AFounderDoesNotServeACopyFromBeforeTheOthersJoined) {
  for (const size_t servers : {2, 3, 7}) {
    Rig rig(servers);
    rig.run(1, [&](Rig::Client& client) {
      outgrow_the_founder(rig, client, servers);
      stop_all(rig);
      rig.machine(1).roll_back_disk();
      rig.start(1);
      EXPECT_CODE(client.get(kGroup, 3s), Code::unavailable);
      EXPECT_TRUE(rig.node(1).replicas->status(kGroup).waiting_for.contains("servers that joined later"));
      start_all(rig);
      expect_all_at(rig, client, 3);
    });
  }
}

TEST(OldDisks, AFounderWhoseLogIsDamagedDoesNotServeItsFirstStore) {
  Rig rig;
  rig.run(1, [&](Rig::Client& client) {
    outgrow_the_founder(rig, client, 3);
    stop_all(rig);
    rig.machine(1).flip_disk_bits("replica/log", 2000);
    rig.start(1);
    EXPECT_CODE(client.get(kGroup, 3s), Code::unavailable);
    start_all(rig);
    expect_all_at(rig, client, 3);
  });
}

TEST(OldDisks, AFounderWhoseWholeMachineWentBackStopsAndBothHistoriesAreKept) {
  for (const uint64_t seed : seeds(8)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(1, [&](Rig::Client& client) {
      const Witnessed witnessed = rig.node(1).saved;
      outgrow_the_founder(rig, client, std::array{3, 5, 7}[seed % 3]);
      stop_all(rig);
      rig.machine(1).roll_back_disk();
      rig.node(1).saved = witnessed;
      // Its terms and indexes pass those of the others.
      uint64_t alone = 1;
      for (uint64_t starts = 1 + random.below(8); starts > 0; --starts, alone += 8) {
        rig.kill(1);
        rig.start(1);
        add_to_all(client, 8);
      }
      start_all(rig);
      for (uint64_t crashes = random.below(4); crashes > 0; --crashes) {
        rig.loop().sleep_for(1ms * random.below(300));
        const ServerId server = random.chance(0.5) ? 1 : 1 + random.below(rig.nodes().size());
        rig.lose_power(server);
        rig.start(server);
      }
      const Replicas* const& founder = rig.node(1).replicas;
      ASSERT_TRUE(rig.await([&] { return founder != nullptr && !founder->refusal().empty(); }));
      rig.loop().sleep_for(5s);

      stop_all(rig);
      rig.node(1).saved = witnessed;
      rig.start(1);
      for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.get(group)), alone);

      stop_all(rig);
      rig.machine(1).wipe_disk();
      start_all(rig);
      expect_all_at(rig, client, 3);
    });
  }
}

TEST(OldDisks, PowerCutsWhileTheOthersJoinDoNotMakeTheFounderLookOld) {
  for (const uint64_t seed : seeds(8)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(1, [&](Rig::Client& client) {
      add_to_all(client, 1);
      for (int joining = 0; joining < 2; ++joining) rig.add_server();
      for (int cuts = 0; cuts < 20; ++cuts) {
        rig.loop().sleep_for(1us * random.below(700'000));
        for (const auto& node : rig.nodes()) {
          if (random.chance(0.5)) rig.lose_power(node.id);
        }
        start_all(rig);
      }
      expect_all_at(rig, client, 1);
      EXPECT_EQ(rig.total("old_disks"), 0);
    });
  }
}

TEST(OldDisks, ALoneSurvivorDoesNotServeACopyFromBeforeNewServersJoined) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    for (const ServerId lost : {2, 3}) rig.kill(lost);
    must(rig.recover({1}));
    for (const ServerId lost : {2, 3}) rig.set_state(lost, proto::ServerRecord::GONE);
    ASSERT_TRUE(rig.await_settled());
    outgrow_the_founder(rig, client, 5);
    stop_all(rig);
    rig.machine(1).roll_back_disk();
    rig.start(1);
    EXPECT_CODE(client.get(kGroup, 3s), Code::unavailable);
    for (const ServerId server : {4, 5}) rig.start(server);
    expect_all_at(rig, client, 3);
  });
}

// Leaves all servers off. The minority has missed a change, server 1 is on a disk from before it, and server
// 2 is blank. With `restarted`, that disk is from an earlier life.
void spoil_two_holders(Rig& rig, Rig::Client& client, bool restarted = true) {
  if (restarted) rig.lose_power(1);
  rig.machine(1).remember_disk();
  rig.start(1);
  ASSERT_TRUE(rig.await_settled());
  for (ServerId server = rig.nodes().size() / 2 + 2; server <= rig.nodes().size(); ++server)
    rig.lose_power(server);
  add_to_all(client, 1);
  stop_all(rig);
  rig.machine(1).roll_back_disk();
  rig.machine(2).wipe_disk();
  // These cases must hold with no witness.
  for (auto& node : rig.nodes()) node.saved = {};
}

TEST(OldDisks, AnOldOneAndABlankOneOfThreeStallTheGroup) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    spoil_two_holders(rig, client);
    start_all(rig);
    EXPECT_CODE(client.get(kGroup, 5s), Code::unavailable);
    EXPECT_TRUE(rig.node(3).replicas->status(kGroup).waiting_for.contains("s1, s2"));
  });
}

TEST(OldDisks, AnOldOneAndABlankOneOfFiveWaitForTheSoundHolder) {
  for (const bool restarted : {true, false}) {
    Rig rig;
    rig.run(5, [&](Rig::Client& client) {
      spoil_two_holders(rig, client, restarted);
      for (const ServerId server : {1, 2, 4, 5}) rig.start(server);
      EXPECT_CODE(client.get(kGroup, 5s), Code::unavailable);
      rig.start(3);
      expect_all_at(rig, client, 1);
    });
  }
}

// Who is left to tell that a snapshot of a running server is old.
enum class Evidence : uint8_t { memory, folder, peer };

// Leaves all servers off. A bare majority had the last change, and each of them is now blank or on a snapshot
// from before it.
void spoil_all_holders(Rig& rig, Rig::Client& client, Evidence evidence, Random& random) {
  const ServerId holders = rig.nodes().size() / 2 + 1;
  const auto stop_the_rest = [&] {
    // The witness is saved once a second.
    rig.loop().sleep_for(2s);
    for (ServerId server = holders + 1; server <= rig.nodes().size(); ++server) rig.lose_power(server);
  };
  const auto add = [&] {
    for (uint64_t count = 1 + random.below(3); count > 0; --count) must(client.add(kGroup));
  };
  add();
  if (evidence != Evidence::peer) stop_the_rest();
  std::map<ServerId, Witnessed> saved;
  for (ServerId server = 1; server <= holders; ++server) {
    rig.machine(server).remember_disk();
    saved[server] = rig.node(server).saved;
  }
  add();
  if (evidence != Evidence::memory) stop_the_rest();
  if (evidence == Evidence::peer) add();
  for (ServerId server = 1; server <= holders; ++server) {
    evidence == Evidence::memory ? rig.kill(server) : rig.lose_power(server);
    server == 2 && random.chance(0.5) ? rig.machine(server).wipe_disk()
                                      : rig.machine(server).roll_back_disk();
    if (evidence != Evidence::folder) rig.node(server).saved = saved[server];
  }
}

TEST(OldDisks, SnapshotsOfRunningServersStallTheGroupIfAnythingKnowsOfLaterWrites) {
  for (const uint64_t seed : seeds(18)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(seed % 2 == 0 ? 3 : 5, [&](Rig::Client& client) {
      spoil_all_holders(rig, client, static_cast<Evidence>(seed % 3), random);
      for (int steps = 0; steps < 12; ++steps) {
        const ServerId server = 1 + random.below(rig.nodes().size());
        random.chance(0.7) ? rig.start(server) : rig.kill(server);
        rig.loop().sleep_for(1ms * random.below(random.chance(0.5) ? 5 : 500));
      }
      start_all(rig);
      EXPECT_CODE(client.get(kGroup, 5s), Code::unavailable);
      EXPECT_TRUE(rig.node(1).replicas->status(kGroup).waiting_for.contains("an old copy"));

      stop_all(rig);
      start_all(rig);
      EXPECT_CODE(client.get(kGroup, 3s), Code::unavailable);

      stop_all(rig);
      must(rig.recover(rig.nodes().size() == 3 ? std::vector<ServerId>{1, 2, 3}
                                               : std::vector<ServerId>{1, 2, 3, 4, 5}));
      ASSERT_TRUE(rig.await_settled()) << rig.describe();
      const uint64_t tally = must(client.add(kGroup));
      stop_all(rig);
      start_all(rig);
      EXPECT_EQ(must(client.get(kGroup)), tally);
    });
  }
}

TEST(OldDisks, StartsOnBlankDisksDoNotMakeTheRightOnesLookOld) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(seed % 2 == 0 ? 3 : 5, [&](Rig::Client& client) {
      add_to_all(client, 1);
      stop_all(rig);
      const ServerId most = rig.nodes().size() / 2 + 1;
      for (ServerId server = 1; server <= most; ++server) {
        rig.machine(server).remember_disk();
        rig.machine(server).wipe_disk();
      }
      for (uint64_t starts = 1 + random.below(3); starts > 0; --starts) {
        start_all(rig);
        rig.loop().sleep_for(1ms * random.below(3000));
        for (const auto& node : rig.nodes()) rig.kill(node.id);
      }
      for (ServerId server = 1; server <= most; ++server) rig.machine(server).roll_back_disk();
      start_all(rig);
      expect_all_at(rig, client, 1);
    });
  }
}

TEST(OldDisks, ADiskThatHasRecoveredIsNotTakenForOldAgain) {
  for (const uint64_t seed : seeds(8)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(seed % 2 == 0 ? 3 : 5, [&](Rig::Client& client) {
      const Witnessed saved = rig.node(1).saved;
      rig.machine(1).remember_disk();
      add_to_all(client, 3);
      rig.lose_power(1);
      random.chance(0.3) ? rig.machine(1).wipe_disk() : rig.machine(1).roll_back_disk();
      if (random.chance(0.5)) rig.node(1).saved = saved;
      rig.start(1);
      expect_all_at(rig, client, 3);
      const int64_t found_old = rig.total("old_disks");
      for (int cuts = 0; cuts < 20; ++cuts) {
        std::ignore = client.add(kGroup, {}, 1us * random.below(900'000));
        for (const auto& node : rig.nodes()) {
          if (random.chance(0.5)) random.chance(0.5) ? rig.lose_power(node.id) : rig.kill(node.id);
        }
        start_all(rig);
      }
      ASSERT_TRUE(rig.await_settled()) << rig.describe();
      EXPECT_EQ(rig.total("old_disks"), found_old);
    });
  }
}

TEST(OldDisks, ABlankOneOfFiveRecoversBesideADeadServerIfTheRestAreRunning) {
  Rig rig;
  rig.run(5, [&](Rig::Client& client) {
    add_to_all(client, 1);
    for (const ServerId server : {1, 2}) rig.lose_power(server);
    rig.machine(2).wipe_disk();
    rig.start(2);
    const Replicas* const& replicas = rig.node(2).replicas;
    EXPECT_TRUE(rig.await([&] { return replicas != nullptr && replicas->status(kGroup).voting; }));
  });
}

}  // namespace
}  // namespace wick::test
