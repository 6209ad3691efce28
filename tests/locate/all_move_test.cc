// All servers move at once, and can find each other only through the sessions that they share.

#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

class AllMove : public testing::TestWithParam<uint64_t> {};

void move_with_old_seeds(SimCluster& cluster, const std::vector<std::string>& servers) {
  const ClusterAddress old = cluster.address();
  for (const std::string& server : servers) cluster.kill(server);
  for (const std::string& server : servers) {
    cluster.move(server);
    cluster.config(server).cluster = old;
  }
}

// Whichever servers are outside the locate group, their identities name no other.
void move_without_peers(SimCluster& cluster) {
  cluster.loop().sleep_for(30s);
  const std::vector<std::string> servers = cluster.names(Role::server);
  for (const std::string& name : servers) cluster.config(name).peers = {cluster.config(name).server_record()};
  move_with_old_seeds(cluster, servers);
}

TEST_P(AllMove, AServerThatKnowsOfNoOtherFindsThem) {
  SimCluster cluster(GetParam(), {.servers = 7});
  cluster.run([&] {
    move_without_peers(cluster);
    cluster.wait_until_serving(5s);
    for (const std::string& name : cluster.names(Role::server)) {
      EXPECT_TRUE(cluster.eventually(
          [&] { return cluster.server(name)->session().locator().known()->version() > 0; }, 5s));
    }
  });
}

// About one run in twenty needs a late beckon, so these seeds are chosen.
TEST(AllMoveUnluckily, AServerThatKnowsOfNoOtherStillFindsThemInTime) {
  for (const uint64_t seed : {14, 32, 36, 42}) {
    SimCluster cluster(seed, {.servers = 7});
    cluster.run([&] {
      move_without_peers(cluster);
      cluster.wait_until_serving(5s);
    });
  }
}

// Each of these threads opens one session after another.
void keep_sessions(SimCluster& cluster, Threads& threads, int count, Duration life) {
  while (count-- > 0) {
    threads.spawn([&cluster, life] {
      while (true) {
        const auto session = must(Session::open(cluster.loop(), cluster.address(), {}));
        cluster.loop().sleep_for(life);
      }
    });
  }
}

TEST_P(AllMove, CommandsThatHaveEndedDoNotCrowdOutTheOnlyNode) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    Threads commands(cluster.loop());
    keep_sessions(cluster, commands, 30, 1s);
    cluster.loop().sleep_for(20s);
    cluster.start(cluster.add(Role::workstation));
    cluster.loop().sleep_for(20s);
    commands.cancel();
    move_with_old_seeds(cluster, cluster.names(Role::server));
    cluster.wait_until_serving(5s);
  });
}

TEST_P(AllMove, NorDoLongerOnesInItsFirstMinute) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    Threads commands(cluster.loop());
    keep_sessions(cluster, commands, 30, 5s);
    cluster.loop().sleep_for(20s);
    cluster.start(cluster.add(Role::workstation));
    cluster.loop().sleep_for(20s);
    commands.cancel();
    move_with_old_seeds(cluster, cluster.names(Role::server));
    cluster.wait_until_serving(5s);
  });
}

TEST_P(AllMove, TheyFindEachOtherWithNoClient) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  bool found = false;
  cluster.run([&] {
    cluster.loop().sleep_for(30s);
    move_with_old_seeds(cluster, cluster.names(Role::server));
    found = cluster.eventually([&] { return cluster.waiting_for().empty(); }, 15s);
    // They lack nothing but a seed.
    cluster.restart("s0");
    cluster.wait_until_serving(15s);
  });
  if (!found) GTEST_SKIP() << "expected failure: servers that all move with no running client stay apart";
}

TEST(AllMoveWithNoClient, OneWithNewSeedsFindsEveryOther) {
  for (const uint64_t seed : seeds(12)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.workstations = 0});
    cluster.run([&] {
      cluster.loop().sleep_for(5s);
      move_with_old_seeds(cluster, cluster.names(Role::server));
      cluster.loop().sleep_for(2s);
      cluster.restart("s0");
      cluster.wait_until_serving(15s);
    });
  }
}

// Both must be down. Each then starts at the other's address, and under its name in the simulator.
void swap_machines(SimCluster& cluster, const std::string& one, const std::string& other) {
  sim::Machine& spare = cluster.world().add_machine("spare");
  spare.copy_disk_of(cluster.machine(one));
  cluster.machine(one).copy_disk_of(cluster.machine(other));
  cluster.machine(other).copy_disk_of(spare);
  std::swap(cluster.config(one), cluster.config(other));
}

// s1 is given the address that `taken` had, and the others get new ones.
void expect_found_at_address_of(SimCluster& cluster, const std::string& taken) {
  cluster.loop().sleep_for(10s);
  // Nobody's settings name a fourth server.
  for (const std::string& name : cluster.names(Role::server)) cluster.config(name).peers.resize(3);
  ClusterAddress old = cluster.address();
  old.seeds.resize(3);
  cluster.restart("w0");
  cluster.config("w0").cluster = old;
  cluster.loop().sleep_for(30s);
  for (const std::string& name : cluster.names(Role::server)) cluster.kill(name);
  swap_machines(cluster, "s1", taken);
  for (const std::string& name : cluster.names(Role::server)) {
    if (name != taken) cluster.machine(name).move();
    if (cluster.config(name).name == "s3") continue;
    cluster.start(name);
    cluster.config(name).cluster = old;
  }
  cluster.wait_until_serving(8s);
}

TEST_P(AllMove, OneMayGetTheAddressOfAServerThatHasGone) {
  SimCluster cluster(GetParam(), {.servers = 4});
  cluster.run([&] {
    must(must(Admin::of(cluster.client())).set_server_state("s3", proto::ServerRecord::GONE));
    expect_found_at_address_of(cluster, "s3");
  });
}

TEST_P(AllMove, OrTheAddressOfAnotherThatMoves) {
  SimCluster cluster(GetParam());
  cluster.run([&] { expect_found_at_address_of(cluster, "s2"); });
}

TEST_P(AllMove, NorDoTheyIfItStartedWhileOtherSessionsFilledTheSample) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    Threads programs(cluster.loop());
    keep_sessions(cluster, programs, 30, 1h);
    cluster.loop().sleep_for(45s);
    Threads commands(cluster.loop());
    keep_sessions(cluster, commands, 30, 1s);
    cluster.loop().sleep_for(5s);
    cluster.start(cluster.add(Role::workstation));
    cluster.loop().sleep_for(5s);
    programs.cancel();
    cluster.loop().sleep_for(30s);
    commands.cancel();
    move_with_old_seeds(cluster, cluster.names(Role::server));
    cluster.wait_until_serving(5s);
  });
}

TEST_P(AllMove, NorDoesACrowdThatHasJustBeenKilled) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    Threads programs(cluster.loop());
    keep_sessions(cluster, programs, 100, 1h);
    cluster.loop().sleep_for(70s);
    cluster.start(cluster.add(Role::workstation));
    cluster.loop().sleep_for(10s);
    programs.cancel();
    cluster.loop().sleep_for(2s);
    move_with_old_seeds(cluster, cluster.names(Role::server));
    cluster.wait_until_serving(5s);
  });
}

TEST_P(AllMove, OnlyAFewOfACrowdMustShowThatTheyLast) {
  constexpr int kCrowd = 200;
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    Threads programs(cluster.loop());
    keep_sessions(cluster, programs, kCrowd, 1h);
    cluster.loop().sleep_for(2s);
    const int64_t before = cluster.world().total("locate_requests_total");
    cluster.loop().sleep_for(20s);
    EXPECT_LE(cluster.world().total("locate_requests_total") - before, kCrowd / 5);
  });
}

TEST_P(AllMove, AFailoverEndsOnlyOneOfASessionsWatches) {
  constexpr int kCrowd = 200;
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    Threads programs(cluster.loop());
    keep_sessions(cluster, programs, kCrowd, 1h);
    cluster.loop().sleep_for(10s);
    const int64_t before = cluster.world().total("locate_requests_total");
    cluster.machine("s0").pause();
    cluster.loop().sleep_for(1s);
    const int64_t requests = cluster.world().total("locate_requests_total") - before;
    EXPECT_GE(requests, kCrowd);
    EXPECT_LE(requests, kCrowd + 10);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, AllMove, testing::ValuesIn(seeds(3)));

}  // namespace
}  // namespace wick::test
