// Servers are recovered while another still has the history that is given up.
#include <gtest/gtest.h>

#include <numeric>
#include <ranges>

#include "platform/random.h"
#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

using replica::RecoveryPlan;
using Tallies = std::array<uint64_t, kFoundedGroups>;

void try_to_add(Rig::Client& client, Tallies& acknowledged, uint64_t mark = 0) {
  Addition addition;
  addition.set_id(mark);
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    const Result<uint64_t> tally = client.add(group, addition, 300ms);
    if (!tally) continue;
    EXPECT_GT(*tally, std::exchange(acknowledged[group], *tally)) << group_name(group);
  }
}

// Every server has a turn as the one that answers.
void expect_kept(Rig& rig, Rig::Client& client, Tallies& acknowledged, ServerId servers) {
  for (ServerId server = 1; server <= servers; ++server) {
    ASSERT_TRUE(rig.await_settled()) << rig.describe();
    for (GroupId group = 0; group < kFoundedGroups; ++group)
      EXPECT_GE(must(client.get(group)), acknowledged[group]) << group_name(group);
    try_to_add(client, acknowledged);
    rig.lose_power(server);
    try_to_add(client, acknowledged);
    rig.start(server);
  }
}

void stop_all(Rig& rig) {
  for (const auto& node : rig.nodes()) rig.lose_power(node.id);
}

// A whole machine goes back.
void go_back(Rig& rig, ServerId server) {
  rig.machine(server).roll_back_disk();
  rig.node(server).saved = {};
}

void restore_files(Rig& rig, ServerId server) {
  go_back(rig, server);
  rig.node(server).is_copy = true;
}

std::vector<ServerId> up_to(ServerId last) {
  std::vector<ServerId> servers(last);
  std::iota(servers.begin(), servers.end(), 1);
  return servers;
}

bool stops(Rig& rig, ServerId server) {
  const Replicas* const& replicas = rig.node(server).replicas;
  return rig.await([&] { return replicas != nullptr && !replicas->refusal().empty(); });
}

constexpr uint64_t kAddedInGrowth = 3;

void grow(Rig& rig, Rig::Client& client, size_t servers) {
  while (rig.nodes().size() < servers) rig.add_server();
  ASSERT_TRUE(rig.await_settled()) << rig.describe();
  for (uint64_t mark = 1; mark <= kAddedInGrowth; ++mark) {
    Tallies given_up{};
    try_to_add(client, given_up, mark);
    EXPECT_EQ(std::ranges::count(given_up, 0), 0);
  }
}

// Only `grow` marks its additions, so no later ones can stand in for them.
bool every_group_has_all_of_growth(Rig::Client& client) {
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    const Count history = must(client.list(group));
    for (uint64_t mark = 1; mark <= kAddedInGrowth; ++mark) {
      if (std::ranges::count(history.ids(), mark) == 0) return false;
    }
  }
  return true;
}

// A founder that has gone back can learn of a later member only from the later servers' log.
bool founders_know_a_later_member(Rig& rig, ServerId founders) {
  const auto is_later = [&](ServerId member) { return member > founders; };
  for (ServerId server = 1; server <= founders; ++server) {
    Replicas* replicas = rig.node(server).replicas;
    for (GroupId group = 0; replicas != nullptr && group < kFoundedGroups; ++group) {
      if (std::ranges::any_of(replicas->status(group).members, is_later)) return true;
    }
  }
  return false;
}

TEST(Eras, ServersThatJoinedSinceTheCopyAreKeptOut) {
  bool have_parted = false;
  for (const uint64_t seed : seeds(12)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    const ServerId founders = seed % 2 == 0 ? 3 : 5;
    rig.run(founders, [&](Rig::Client& client) {
      for (ServerId server = 1; server <= founders; ++server) rig.machine(server).remember_disk();
      const proto::ClusterMap roster = rig.roster();
      grow(rig, client, founders + 1 + random.below(2));
      stop_all(rig);
      rig.put_roster_back(roster);

      // The second time, what the first recovery began is given up too.
      for (uint64_t times = 1 + random.below(2); times > 0; --times) {
        stop_all(rig);
        for (ServerId server = 1; server <= founders; ++server) go_back(rig, server);
        Tallies acknowledged{};
        Threads faults(rig.loop());
        faults.spawn([&] {
          for (int steps = 0; steps < 24; ++steps) {
            const ServerId server = 1 + random.below(rig.nodes().size());
            if (random.chance(0.2)) rig.lose_power(server);
            rig.start(server);
            rig.loop().sleep_for(1ms * random.below(random.chance(0.5) ? 20 : 900));
          }
        });
        bool caught_up = false;
        const auto look = [&] { caught_up |= founders_know_a_later_member(rig, founders); };
        Result<RecoveryPlan> recovered = fail(Code::unavailable);
        while (!recovered && recovered.error().code != Code::version_conflict)
          recovered = rig.recover(up_to(founders), 3s, look);
        if (!recovered) {
          // Histories part only if a founder has caught up from a later server while others went on alone.
          // The operator then puts the copies back once more, with the later servers off.
          look();
          ASSERT_TRUE(caught_up) << recovered.error().message;
          faults.join();
          stop_all(rig);
          for (ServerId server = 1; server <= founders; ++server) go_back(rig, server);
          have_parted = true;
          caught_up = false;
          recovered = rig.recover(up_to(founders));
        }
        ASSERT_TRUE(recovered) << recovered.error().message;
        try_to_add(client, acknowledged);
        faults.join();
        ASSERT_TRUE(rig.await_settled()) << rig.describe();
        try_to_add(client, acknowledged);
        for (const auto& node : rig.nodes()) rig.start(node.id);
        expect_kept(rig, client, acknowledged, founders);
        ASSERT_TRUE(rig.await_settled()) << rig.describe();
        // The founders may have caught up from the later servers before they were recovered.
        const bool nothing_given_up = caught_up && every_group_has_all_of_growth(client);
        for (const auto& node : rig.nodes())
          EXPECT_EQ(node.replicas->refusal().empty(), node.id <= founders || nothing_given_up) << node.id;
      }
    });
  }
  if (have_parted && !HasFailure())
    GTEST_SKIP() << "expected failure: histories part if given-up servers run while restored ones start";
}

// The last server had no groups when the copies were made, so none of them names it.
TEST(Eras, NothingIsLostToAServerThatWasGivenGroupsSinceTheCopy) {
  for (const uint64_t seed : seeds(8)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    const ServerId last = 6 + seed % 2;
    rig.run(last, [&](Rig::Client& client) {
      rig.set_state(last, proto::ServerRecord::RETIRING);
      ASSERT_TRUE(rig.await_settled());
      for (ServerId server = 1; server < last; ++server) rig.machine(server).remember_disk();
      rig.set_state(last, proto::ServerRecord::ACTIVE);
      ASSERT_TRUE(rig.await_settled());
      Tallies acknowledged{};
      for (uint64_t rounds = 1 + random.below(3); rounds > 0; --rounds) try_to_add(client, acknowledged);
      rig.loop().sleep_for(1s);
      for (GroupId group = 0; group < kFoundedGroups; ++group) {
        if (std::ranges::count(rig.members(group), last) == 0) acknowledged[group] = 0;
      }
      stop_all(rig);
      rig.set_state(last, proto::ServerRecord::RETIRING);
      for (ServerId server = 1; server < last; ++server) {
        go_back(rig, server);
      }
      const RecoveryPlan plan = must(rig.recover(up_to(last)));
      EXPECT_GT(std::ranges::count(plan.groups, "s" + std::to_string(last), &RecoveryPlan::Group::source), 0);
      rig.set_state(last, proto::ServerRecord::ACTIVE);
      expect_kept(rig, client, acknowledged, last);
    });
  }
}

TEST(Eras, DataThatIsGivenBackAfterwardsIsKeptOutUntilTheDiskIsEmptied) {
  Rig rig;
  rig.run(5, [&](Rig::Client& client) {
    for (ServerId server = 1; server < 5; ++server) rig.machine(server).remember_disk();
    grow(rig, client, 5);
    stop_all(rig);
    rig.machine(5).remember_disk();
    rig.machine(5).wipe_disk();
    for (ServerId server = 1; server < 5; ++server) go_back(rig, server);
    must(rig.recover(up_to(5)));
    Tallies acknowledged{};
    expect_kept(rig, client, acknowledged, 1);

    rig.lose_power(5);
    rig.machine(5).roll_back_disk();
    rig.start(5);
    EXPECT_TRUE(stops(rig, 5));
    rig.lose_power(5);
    rig.machine(5).wipe_disk();
    rig.start(5);
    expect_kept(rig, client, acknowledged, 5);
  });
}

TEST(Eras, AServerStaysInItsEraThroughDamage) {
  for (const std::string_view part : {"replica/log", "replica/store"}) {
    Rig rig;
    rig.run(3, [&](Rig::Client& client) {
      Tallies acknowledged{};
      try_to_add(client, acknowledged);
      // The others are running, so this gives nothing up.
      must(rig.recover(up_to(3)));
      ASSERT_TRUE(rig.await_settled()) << rig.describe();
      EXPECT_EQ(rig.total("eras_entered"), 3);
      rig.lose_power(1);
      rig.machine(1).flip_disk_bits(part, 2000);
      rig.start(1);
      expect_kept(rig, client, acknowledged, 3);
    });
  }
}

// Most go back, each to a moment of its own, and the one that kept its data starts late.
TEST(Eras, AServerThatIsNamedIsWaitedForAndLosesNothing) {
  for (const uint64_t seed : seeds(12)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    rig.run(5, [&](Rig::Client& client) {
      Tallies acknowledged{};
      for (ServerId server = 1; server <= 4; ++server) {
        if (server == 1 || random.chance(0.3)) try_to_add(client, acknowledged);
        rig.machine(server).remember_disk();
      }
      for (int round = 0; round < 3; ++round) try_to_add(client, acknowledged);
      rig.loop().sleep_for(1s);
      for (const auto& node : rig.nodes()) rig.kill(node.id);
      for (ServerId server = 1; server <= 4; ++server) {
        random.chance(0.3) ? rig.machine(server).wipe_disk() : rig.machine(server).roll_back_disk();
        rig.start(server);
      }
      rig.loop().sleep_for(1ms * random.below(5000));
      must(rig.recover(up_to(5)));
      expect_kept(rig, client, acknowledged, 5);
    });
  }
}

// Nothing has to be stopped first, and a server that was only cut off comes back by itself if it can.
TEST(Eras, AnyServersGoOnAtAnyMomentAndTheRestRejoinOrStop) {
  int rejoined = 0;
  int stopped = 0;
  for (const uint64_t seed : seeds(16)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed);
    const ServerId servers = seed % 2 == 0 ? 3 : 5;
    rig.run(servers, [&](Rig::Client& client) {
      Tallies acknowledged{};
      try_to_add(client, acknowledged);
      rig.loop().sleep_for(1ms * random.below(2000));
      const ServerId heirs = 1 + random.below(servers - 1);
      std::vector<sim::Machine*> side;
      for (ServerId server = heirs + 1; server <= servers; ++server) side.push_back(&rig.machine(server));
      rig.world().partition(side);
      if (2 * heirs > servers) try_to_add(client, acknowledged);
      must(rig.recover(up_to(heirs)));
      try_to_add(client, acknowledged);
      rig.world().heal();
      rig.loop().sleep_for(5s);
      for (ServerId server = heirs + 1; server <= servers; ++server) {
        const bool stops = !rig.node(server).replicas->refusal().empty();
        ++(stops ? stopped : rejoined);
        if (!stops) continue;
        rig.kill(server);
        rig.machine(server).wipe_disk();
        rig.start(server);
      }
      expect_kept(rig, client, acknowledged, servers);
    });
  }
  EXPECT_GT(rejoined, 0);
  EXPECT_GT(stopped, 0);
}

TEST(Eras, AChangeInAnyOneGroupKeepsAServerOut) {
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    SCOPED_TRACE(group_name(group));
    Rig rig;
    rig.run(3, [&](Rig::Client& client) {
      // It holds in later eras too.
      if (group % 2 == 1) must(rig.recover(up_to(3)));
      ASSERT_TRUE(rig.await_settled());
      rig.loop().sleep_for(5s);
      for (const ServerId server : up_to(2)) rig.machine(server).remember_disk();
      must(client.add(group));
      rig.loop().sleep_for(1s);
      stop_all(rig);
      for (const ServerId server : up_to(2)) go_back(rig, server);
      must(rig.recover(up_to(2)));
      rig.start(3);
      ASSERT_TRUE(stops(rig, 3));
      // If it had entered, the group's conflict would stop it too, but only after it had served.
      EXPECT_LT(rig.node(3).replicas->era(), rig.node(1).replicas->era());
    });
  }
}

TEST(Eras, AServerThatWasLeftOutRejoinsAlthoughANewcomerLeads) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    Tallies acknowledged{};
    try_to_add(client, acknowledged);
    rig.loop().sleep_for(1s);
    rig.kill(3);
    rig.node(3).roster = rig.roster();
    must(rig.recover({1, 2}));
    rig.add_server();
    ASSERT_TRUE(rig.await([&] {
      return std::ranges::any_of(std::views::iota(GroupId{0}, GroupId{kFoundedGroups}),
                                 [&](GroupId group) { return rig.leader(group) == 4; });
    }));
    rig.start(3);
    ASSERT_TRUE(
        rig.await([&] { return rig.node(3).replicas != nullptr && rig.node(3).replicas->era() != 0; }));
    rig.node(3).roster.reset();
    rig.set_state(3, proto::ServerRecord::ACTIVE);
    expect_kept(rig, client, acknowledged, 4);
  });
}

TEST(Eras, TheLossIsDatedFromTheOldestOfBackupsThatWereMadeInTurn) {
  Rig rig;
  rig.run(5, [&](Rig::Client&) {
    rig.loop().sleep_for(10s);
    const int64_t first = rig.loop().wall_time();
    std::map<ServerId, Witnessed> witnessed;
    for (const ServerId server : up_to(5)) {
      rig.machine(server).remember_disk();
      witnessed[server] = rig.node(server).saved;
      rig.loop().sleep_for(1min);
    }
    stop_all(rig);
    for (const ServerId server : up_to(5)) {
      go_back(rig, server);
      rig.node(server).saved = witnessed[server];
    }
    const RecoveryPlan plan = must(rig.recover(up_to(5)));
    EXPECT_FALSE(plan.groups[kLocateGroup].whole);
    EXPECT_FALSE(plan.groups[kFirstNameGroup].whole);
    EXPECT_LT(std::chrono::abs(Duration(plan.groups[kFirstNameGroup].wall_time - first)), 5s);
  });
}

TEST(Eras, ARecoveryThatIsGivenAgainStillWarnsOfTheLoss) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    for (const ServerId server : up_to(3)) rig.machine(server).remember_disk();
    must(client.add(kRunGroup));
    stop_all(rig);
    for (const ServerId server : up_to(3)) restore_files(rig, server);
    // The heirs enter the era, but cannot hear each other.
    const auto cut = [&] {
      for (const ServerId server : up_to(2)) rig.world().cut_link(rig.machine(3), rig.machine(server));
    };
    EXPECT_CODE(rig.recover(up_to(3), 5s, cut), Code::outcome_unknown);
    stop_all(rig);
    for (const ServerId server : up_to(3)) rig.node(server).is_copy = false;
    const RecoveryPlan plan = must(rig.recover(up_to(2)));
    EXPECT_FALSE(plan.groups[kRunGroup].whole);
    EXPECT_EQ(rig.node(1).replicas->era_of_last_loss(kRunGroup), plan.era.number());

    // While it is only silent, it may have had a recovery of its own.
    rig.set_state(3, proto::ServerRecord::GONE);
    rig.loop().sleep_for(2s);
    EXPECT_TRUE(must(rig.recover(up_to(2))).groups[kRunGroup].whole);
    EXPECT_EQ(rig.node(1).replicas->era_of_last_loss(kRunGroup), plan.era.number());
  });
}

TEST(Eras, HistoriesThatPartWhileTheOperatorIsAskedAreRefused) {
  Rig rig;
  rig.run(1, [&](Rig::Client& client) {
    rig.machine(1).remember_disk();
    grow(rig, client, 3);
    const auto part = [&] {
      stop_all(rig);
      go_back(rig, 1);
      rig.start(1);
      must(client.add(kFirstNameGroup));
      for (const ServerId server : {2, 3}) rig.start(server);
      rig.loop().sleep_for(1s);
    };
    EXPECT_CODE(rig.recover({1, 2, 3}, 30s, part), Code::version_conflict);
    EXPECT_EQ(rig.node(2).replicas->era(), 0);
  });
}

TEST(Eras, ServersWithDifferentHistoriesCannotBeNamedTogether) {
  Rig rig;
  rig.run(1, [&](Rig::Client& client) {
    rig.machine(1).remember_disk();
    grow(rig, client, 3);
    stop_all(rig);
    go_back(rig, 1);
    rig.start(1);
    must(client.add(kFirstNameGroup));
    EXPECT_CODE(rig.recover({1, 2, 3}), Code::version_conflict);
    must(rig.recover({2, 3}));
    EXPECT_EQ(must(client.get(kFirstNameGroup)), 3);
    EXPECT_TRUE(stops(rig, 1));
  });
}

}  // namespace
}  // namespace wick::test
