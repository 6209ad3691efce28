// Links to servers are cut. Every group keeps a majority, so calls must go on.

#include "protocol/directory.wick.h"
#include "support/sim_cluster.h"
#include "wick/files.h"
#include "wick/jobs.h"
#include "wick/names.h"

namespace wick::test {
namespace {

class CutLinks : public testing::TestWithParam<uint64_t> {};

std::vector<std::string> leaders(SimCluster& cluster) {
  std::vector<std::string> all(kFoundedGroups);
  for (GroupId group = 0; group < kFoundedGroups; ++group) all[group] = cluster.leader(group);
  return all;
}

TEST_P(CutLinks, SavesGoOnAndTheLeadersComeBackAfterwards) {
  SimCluster cluster(GetParam(), {.servers = GetParam() % 3 == 0 ? 5U : 3U});
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    const std::vector<std::string> before = leaders(cluster);
    const std::string& one = before[kLocateGroup];
    const std::string other = *std::ranges::find_if(before, [&](const auto& name) { return name != one; });
    cluster.world().cut_link(cluster.machine(one), cluster.machine(other));
    if (GetParam() % 2 == 0) cluster.world().cut_link(cluster.machine(other), cluster.machine(one));

    // Each file goes to a group that is chosen at random.
    for (int count = 0; count < 40; ++count) {
      ASSERT_OK(Files(cluster.client()).create(Bytes(std::string(100'000, 'x'))));
      cluster.loop().sleep_for(500ms);
    }
    const std::vector<std::string> during = leaders(cluster);
    EXPECT_EQ(std::ranges::count(during, one) + std::ranges::count(during, other), 0);
    EXPECT_FALSE(cluster.eventually([&] { return leaders(cluster) != during; }, 10s));

    cluster.world().heal();
    EXPECT_TRUE(cluster.eventually([&] { return leaders(cluster) == before; }));
  });
}

void keep_losing_packets(SimCluster& cluster, uint64_t one_arrives_in) {
  for (;; cluster.loop().sleep_for(1ms)) {
    cluster.world().heal();
    for (const auto& [from, to] : {std::pair("s0", "s1"), std::pair("s1", "s0")}) {
      if (cluster.loop().random_below(one_arrives_in) != 0)
        cluster.world().cut_link(cluster.machine(from), cluster.machine(to));
    }
  }
}

void save_over_lossy_link(uint64_t seed, uint64_t one_arrives_in) {
  SimCluster cluster(seed);
  Duration slowest{};
  cluster.run([&] {
    Loop& loop = cluster.loop();
    loop.sleep_for(10s);
    Threads losing(loop);
    losing.spawn([&] { keep_losing_packets(cluster, one_arrives_in); });
    loop.sleep_for(10s);
    for (int count = 0; count < 40; ++count) {
      const Instant began = loop.now();
      std::ignore = Files(cluster.client()).create(Bytes(std::string(100'000, 'x')));
      slowest = std::max(slowest, loop.now() - began);
    }
  });
  EXPECT_LE(slowest, 1s);
}

TEST(LossyLinks, OneDoesNoMoreHarmThanACut) { save_over_lossy_link(1, 4); }
TEST_P(CutLinks, NorDoesOneThatLosesHalfItsPackets) { save_over_lossy_link(GetParam(), 2); }

TEST_P(CutLinks, ALossyOneIsAvoidedUntilItIsSound) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    const auto is_used = [&] {
      return !cluster.node("s0")->session().kernel().is_cut_off(cluster.config("s1").address);
    };
    Threads losing(cluster.loop());
    losing.spawn([&] { keep_losing_packets(cluster, 2); });
    ASSERT_TRUE(cluster.eventually([&] { return !is_used(); }));
    EXPECT_FALSE(cluster.eventually(is_used, 130s));
    losing.cancel();
    cluster.world().heal();
    EXPECT_TRUE(cluster.eventually(is_used, 90s));
  });
}

int64_t passed_on(SimCluster& cluster) { return cluster.world().total("kernel_packets_passed_on_total"); }

void expect_no_detour_at_rising_loss(uint64_t seed) {
  SimCluster cluster(seed);
  cluster.run([&] {
    for (const double loss : {0.02, 0.2, 0.4}) {
      cluster.world().network().loss = loss;
      cluster.world().network().reorder = 0.2;
      cluster.loop().sleep_for(15s);
    }
    EXPECT_EQ(passed_on(cluster), 0) << "at seed " << seed;
  });
}

TEST(LossyLinks, GetNoDetourIfAllAreAsBad) {
  for (uint64_t seed = 1; seed <= 20; ++seed) expect_no_detour_at_rising_loss(seed);
}

// Every server loses a link, so none can lead and reach all the others.
void cut_one_link_of_each(SimCluster& cluster, bool both_ways) {
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    EXPECT_EQ(passed_on(cluster), 0);
    const std::vector<std::string> servers = cluster.names(Role::server);
    for (size_t index = 0; index < servers.size(); index += 2) {
      sim::Machine& one = cluster.machine(servers[index]);
      sim::Machine& other = cluster.machine(servers[(index + 1) % servers.size()]);
      cluster.world().cut_link(one, other);
      if (both_ways) cluster.world().cut_link(other, one);
    }
    cluster.loop().sleep_for(10s);
    for (int count = 0; count < 40; ++count)
      EXPECT_OK(Files(cluster.client()).create(Bytes(std::string(100'000, 'x'))));

    cluster.world().heal();
    cluster.loop().sleep_for(5s);
    const int64_t healed = passed_on(cluster);
    cluster.loop().sleep_for(5s);
    EXPECT_EQ(passed_on(cluster), healed);
  });
}

TEST_P(CutLinks, SavesGoOnThoughEveryServerLosesOne) {
  SimCluster cluster(GetParam(), {.servers = 7, .server_cores = GetParam() % 3 == 0 ? 4U : 1U});
  cut_one_link_of_each(cluster, GetParam() % 2 == 1);
}

TEST_P(CutLinks, AndThoughTheirAddressesHaveTheSameLabel) {
  SimCluster cluster(GetParam(), {.servers = 7});
  const auto label_of = [](Address address) { return address.packed() * 0x9e3779b97f4a7c15 >> 48; };
  const uint64_t label = label_of(cluster.config("s0").address);
  int colliding = 0;
  for (const std::string& name : cluster.names(Role::server)) {
    Address& address = cluster.config(name).address;
    for (Address other = {address.ip, 1}; other.udp_port != 0; ++other.udp_port) {
      if (label_of(other) == label) address = other;
    }
    colliding += label_of(address) == label ? 1 : 0;
  }
  ASSERT_GE(colliding, 4);
  cut_one_link_of_each(cluster, GetParam() % 2 == 1);
}

// Links fail and mend at random, in either direction, but all keep theirs to one server.
TEST_P(CutLinks, AndThoughTheCutsKeepChanging) {
  SimCluster cluster(GetParam(), {.servers = 7, .server_cores = GetParam() % 2 == 0 ? 4U : 1U});
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    std::vector<File> saved;
    for (int round = 0; round < 4; ++round) {
      cluster.world().heal();
      std::vector<std::string> others = cluster.names(Role::server);
      others.erase(others.begin() + cluster.loop().random_below(others.size()));
      for (const std::string& from : others) {
        for (const std::string& to : others) {
          if (from != to && cluster.loop().random_below(3) == 0)
            cluster.world().cut_link(cluster.machine(from), cluster.machine(to));
        }
      }
      for (int count = 0; count < 20; ++count) {
        saved.push_back(must(Files(cluster.client()).create(Bytes(std::string(100'000, 'x')))));
        cluster.loop().sleep_for(250ms);
      }
      for (const File& file : saved)
        EXPECT_OK(
            object::info(cluster.client().session.kernel(), file.capability, cluster.client().deadline()));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutLinks, testing::ValuesIn(seeds(6)));

TEST(CutOffLeader, DoesNotKeepASaveFromItsSuccessor) {
  SimCluster cluster(1);
  cluster.run([&] {
    Loop& loop = cluster.loop();
    loop.sleep_for(10s);
    Names names(cluster.client());
    Capability folder;
    std::string leader;
    for (int count = 0; leader.empty() || leader == cluster.leader(kLocateGroup); ++count) {
      folder = must(names.mkdir({cluster.login().root, {std::to_string(count)}})).capability;
      leader = cluster.leader(group_of(folder.object));
    }
    const auto save = [&] {
      const Instant began = loop.now();
      const std::unique_ptr<Draft> draft = Files(cluster.client()).draft();
      ASSERT_OK(draft->write(0, "x"));
      const NameChange change{"file", must(draft->upload())};
      EXPECT_OK(names.change(folder, {&change, 1}));
      EXPECT_LT((loop.now() - began) / 1ms, 2500);
    };
    // The leader's verdict on the pass must run out before its own lease does.
    for (int round = 0; round < 10; ++round) {
      save();
      loop.sleep_for(10s + round * 13ms);
      for (const std::string& other : cluster.names(Role::server)) {
        if (other == leader) continue;
        cluster.world().cut_link(cluster.machine(leader), cluster.machine(other));
        cluster.world().cut_link(cluster.machine(other), cluster.machine(leader));
      }
      Threads saves(loop);
      for (int count = 0; count < 30; ++count, loop.sleep_for(10ms)) saves.spawn(save);
      saves.join();
      cluster.world().heal();
    }
  });
}

void call_while_leaders_are_cut_off(GroupId group, const std::function<void(SimCluster&)>& call) {
  SimCluster cluster(1);
  cluster.run([&] {
    Loop& loop = cluster.loop();
    const auto timed = [&] {
      const Instant began = loop.now();
      call(cluster);
      EXPECT_LT((loop.now() - began) / 1ms, 2500);
    };
    for (int round = 0; round < 10; ++round) {
      timed();
      loop.sleep_for(10s + round * 13ms);
      sim::Machine& leader = cluster.machine(cluster.leader(group));
      for (const std::string& name : cluster.names(Role::server)) {
        if (&cluster.machine(name) == &leader) continue;
        cluster.world().cut_link(leader, cluster.machine(name));
        cluster.world().cut_link(cluster.machine(name), leader);
      }
      Threads calls(loop);
      for (int count = 0; count < 30; ++count, loop.sleep_for(10ms)) calls.spawn(timed);
      calls.join();
      cluster.world().heal();
    }
  });
}

TEST(CutOffLeader, NorDoesItFailASubmission) {
  call_while_leaders_are_cut_off(
      kRunGroup, [](SimCluster& cluster) { EXPECT_OK(Jobs(cluster.client()).submit({{"true"}}, {})); });
}

TEST(CutOffLeader, NorACensus) {
  call_while_leaders_are_cut_off(kFirstNameGroup + 2, [](SimCluster& cluster) {
    const Via via{cluster.client().deadline(), cluster.keys().group_key(kFirstNameGroup + 2).port};
    EXPECT_OK(
        proto::DirectoryStub(cluster.client().session.kernel()).census(*cluster.login().admin_pass, {}, via));
  });
}

}  // namespace
}  // namespace wick::test
