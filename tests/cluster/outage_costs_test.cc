// What clients send while servers are away or behind, and what it takes to come back.
#include "client/connect/channels.h"
#include "client/locate/locator.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

class OutageCosts : public testing::TestWithParam<uint64_t> {
 protected:
  // The leader refuses the call's capability, so that error shows that it was reached.
  void reach(GroupId group) {
    Client& client = cluster_.client();
    const auto info =
        object::info(client.session.kernel(), {cluster_.keys().group_key(group).port}, client.deadline());
    ASSERT_FALSE(info);
    EXPECT_EQ(info.error().code, Code::bad_capability);
  }

  void reach_all(Threads& calls, int times = 1) {
    for (int count = 0; count < times * kFoundedGroups; ++count)
      calls.spawn([=, this] { reach(count % kFoundedGroups); });
  }

  // Runs `body` once the client has a channel to every leader.
  void when_settled(const std::function<void(Threads&)>& body) {
    cluster_.run([&] {
      cluster_.loop().sleep_for(3s);
      Threads calls(cluster_.loop());
      reach_all(calls);
      calls.join();
      cluster_.loop().sleep_for(1s);
      body(calls);
    });
  }

  int64_t rise_of(const char* counter, Duration time) {
    const int64_t before = cluster_.loop().counter(counter);
    cluster_.loop().sleep_for(time);
    return cluster_.loop().counter(counter) - before;
  }

  SimCluster cluster_{GetParam(), {.servers = 5, .workstations = 0}};
  const std::vector<std::string> most_{"s0", "s1", "s2"};
};

TEST_P(OutageCosts, ABacklogStaysAtItsClientUntilThereIsALeader) {
  when_settled([&](Threads& calls) {
    for (const std::string& server : most_) cluster_.kill(server);
    cluster_.loop().sleep_for(1s);
    reach_all(calls, 100);
    cluster_.loop().sleep_for(2s);
    EXPECT_LT(rise_of("kernel_packets_sent_total", 2s), 150);
    for (const std::string& server : most_) cluster_.start(server);
    EXPECT_TRUE(calls.join(cluster_.loop().now() + 1s));
  });
}

TEST_P(OutageCosts, ThePreferredLeadersWinTheElectionsAfterOne) {
  when_settled([&](Threads& /*calls*/) {
    for (const std::string& server : most_) cluster_.kill(server);
    cluster_.loop().sleep_for(2s);
    const int64_t before = cluster_.world().total("replica_hand_overs_total");
    for (const std::string& server : most_) {
      cluster_.start(server);
      cluster_.loop().sleep_for(100ms);
    }
    cluster_.loop().sleep_for(4s);
    EXPECT_LE(cluster_.world().total("replica_hand_overs_total") - before, 1);
  });
}

TEST_P(OutageCosts, AServerThatKeepsRestartingHoldsUpNoElection) {
  when_settled([&](Threads& calls) {
    for (const std::string& server : most_) cluster_.kill(server);
    cluster_.loop().sleep_for(2s);
    Threads crashes(cluster_.loop());
    crashes.spawn([&] {
      for (;; cluster_.loop().sleep_for(200ms)) cluster_.restart("s0");
    });
    for (const std::string& server : most_) cluster_.start(server);
    reach_all(calls);
    EXPECT_TRUE(calls.join(cluster_.loop().now() + 3s));
  });
}

TEST_P(OutageCosts, ChannelsThatNoCallAwaitsAreOpenedWithFewHellos) {
  when_settled([&](Threads& /*calls*/) {
    for (const std::string& server : cluster_.names(Role::server)) cluster_.machine(server).pause();
    const int64_t& channels = cluster_.loop().counter("kernel_client_channels");
    const int64_t before = channels;
    keep_channels_open(cluster_.client().session);
    const int64_t sent = rise_of("kernel_packets_sent_total", 100ms);
    EXPECT_GE(channels - before, kFoundedGroups / 2);
    EXPECT_LT(sent, 3 * (channels - before));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutageCosts, testing::ValuesIn(seeds(2)));

}  // namespace
}  // namespace wick::test
