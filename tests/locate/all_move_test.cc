// All servers move at once, and can find each other only through the sessions that they share.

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
TEST_P(AllMove, AServerThatKnowsOfNoOtherFindsThem) {
  SimCluster cluster(GetParam(), {.servers = 7});
  cluster.run([&] {
    cluster.loop().sleep_for(30s);
    const std::vector<std::string> servers = cluster.names(Role::server);
    for (const std::string& name : servers)
      cluster.config(name).peers = {cluster.config(name).server_record()};
    move_with_old_seeds(cluster, servers);
    cluster.wait_until_serving(5s);
    for (const std::string& name : servers) {
      EXPECT_TRUE(cluster.eventually(
          [&] { return cluster.server(name)->session().locator().known()->version() > 0; }, 5s));
    }
  });
}

TEST_P(AllMove, CommandsThatHaveEndedDoNotCrowdOutTheOnlyNode) {
  SimCluster cluster(GetParam(), {.workstations = 0});
  cluster.run([&] {
    Threads commands(cluster.loop());
    for (int count = 0; count < 30; ++count) {
      commands.spawn([&] {
        while (true) {
          const auto session = must(Session::open(cluster.loop(), cluster.address(), {}));
          cluster.loop().sleep_for(1s);
        }
      });
    }
    cluster.loop().sleep_for(20s);
    cluster.start(cluster.add(Role::workstation));
    cluster.loop().sleep_for(20s);
    commands.cancel();
    move_with_old_seeds(cluster, cluster.names(Role::server));
    cluster.wait_until_serving(5s);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, AllMove, testing::ValuesIn(seeds(3)));

}  // namespace
}  // namespace wick::test
