// The question that a client asks when a group's leader is silent.

#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

class Leaders : public testing::Test {
 protected:
  uint64_t address_of(const std::string& server) {
    return cluster_.server(server)->context().kernel().address().packed();
  }

  static std::string other_than(const std::string& server) { return server == "s0" ? "s1" : "s0"; }

  Result<proto::LeaderNews> ask(const std::string& server, uint32_t group, uint64_t doubted,
                                uint32_t age_ms = 0) {
    proto::LeaderQuery query;
    query.add_doubts()->set_group(group);
    query.mutable_doubts(0)->set_address(doubted);
    query.mutable_doubts(0)->set_age_ms(age_ms);
    return proto::FinderStub(cluster_.client().session.kernel())
        .find_leaders({cluster_.server(server)->context().own_port.port()}, query,
                      {cluster_.loop().now() + 2s});
  }

  SimCluster cluster_{1};
};

TEST_F(Leaders, ALeaderThatIsStillThereIsNamedOnlyAfterAWait) {
  cluster_.run([&] {
    const std::string leader = cluster_.leader(kRunGroup);
    for (const uint64_t doubted : {uint64_t{1}, address_of(leader)}) {
      const Instant asked = cluster_.loop().now();
      EXPECT_EQ(must(ask(other_than(leader), kRunGroup, doubted)).leaders(0), address_of(leader));
      EXPECT_EQ(cluster_.loop().now() - asked > 100ms, doubted == address_of(leader));
    }
  });
}

TEST_F(Leaders, OneThatWasElectedAgainIsNamedAtOnceIfTheDoubtIsOlderThanThat) {
  cluster_.run([&] {
    cluster_.loop().sleep_for(5s);
    const std::string leader = cluster_.leader(kRunGroup);
    std::vector<std::string> others = cluster_.names(Role::server);
    std::erase(others, leader);
    for (const std::string& server : others) cluster_.kill(server);
    cluster_.loop().sleep_for(3s);
    for (const std::string& server : others) cluster_.start(server);
    ASSERT_EQ(cluster_.leader(kRunGroup), leader);
    cluster_.loop().sleep_for(300ms);
    for (const uint32_t age_ms : {3000, 100}) {
      const Instant asked = cluster_.loop().now();
      EXPECT_EQ(must(ask(leader, kRunGroup, address_of(leader), age_ms)).leaders(0), address_of(leader));
      EXPECT_EQ(cluster_.loop().now() - asked > 100ms, age_ms == 100);
    }
  });
}

TEST_F(Leaders, TheAnswerComesWithTheSuccessor) {
  cluster_.run([&] {
    const std::string old = cluster_.leader(kRunGroup);
    const uint64_t doubted = address_of(old);
    cluster_.kill(old);
    const uint64_t named = must(ask(other_than(old), kRunGroup, doubted)).leaders(0);
    EXPECT_EQ(named, address_of(cluster_.leader(kRunGroup)));
  });
}

TEST_F(Leaders, ASessionThatWasNotCallingGoesStraightToTheSuccessor) {
  cluster_.run([&] {
    const Capability root = cluster_.login().root;
    const auto call = [&] {
      const Instant began = cluster_.loop().now();
      EXPECT_OK(object::info(cluster_.client().session.kernel(), root, began + 2s));
      return cluster_.loop().now() - began;
    };
    call();
    cluster_.loop().sleep_for(2s);
    cluster_.machine(cluster_.leader(group_of(root.object))).pause();
    cluster_.loop().sleep_for(350ms);
    EXPECT_LT(call() / 1ms, 10);
  });
}

TEST_F(Leaders, AServerWithoutAMajorityNamesNobody) {
  cluster_.run([&] {
    cluster_.kill("s1");
    cluster_.kill("s2");
    cluster_.loop().sleep_for(2s);
    EXPECT_FALSE(ask("s0", kRunGroup, 1));
    EXPECT_EQ(ask("s0", kMostGroups, 1).error().code, Code::invalid);
  });
}

using NewLeader = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, NewLeader, testing::ValuesIn(seeds(6)));

// Most of twelve servers are not members of the group, and any of them may be the one that is asked.
TEST_P(NewLeader, IsReachedWithinAFewRoundTripsOfItsElection) {
  SimCluster cluster(GetParam(), {.servers = 12, .workstations = 12});
  cluster.run([&] {
    cluster.world().network().delay = 500us;
    const auto call = [](Client& client) {
      EXPECT_OK(object::info(client.session.kernel(), client.login.run_pass, client.deadline()));
    };
    // One that asked the dead server who leads would first have to wait out its silence.
    std::vector<std::string> others = cluster.names(Role::server);
    std::erase(others, cluster.leader(kLocateGroup));
    for (size_t count = 0; const std::string& name : cluster.names(Role::workstation)) {
      cluster.on(name, [&](Client& client) {
        client.session.kernel().hint(cluster.address().port,
                                     cluster.config(others[count++ % others.size()]).address);
        must(client.session.locator().refresh(client.deadline()));
        call(client);
      });
    }
    cluster.kill(cluster.leader(kLocateGroup));
    Threads callers(cluster.loop());
    for (const std::string& name : cluster.names(Role::workstation))
      callers.spawn([&, name] { cluster.on(name, call); });
    // The first callers come before the winner has its lease, so the count starts at its election.
    const auto has_won = [&](const std::string& name) {
      return cluster.server(name)->context().replicas.status(kLocateGroup).leader == cluster.config(name).id;
    };
    while (std::ranges::none_of(others, has_won)) cluster.loop().sleep_for(100us);
    // The answers themselves wait until the old leader's cache leases have run out.
    const int64_t& channels =
        cluster.machine(*std::ranges::find_if(others, has_won)).loop().counter("kernel_server_channels");
    const int64_t before = channels;
    while (cluster.leader_now(kLocateGroup).empty()) cluster.loop().sleep_for(100us);
    cluster.loop().sleep_for(5ms);
    const int64_t soon_after = channels;
    callers.join();
    EXPECT_GE(soon_after - before, 12);
  });
}

TEST(Restarts, ThatComeTogetherCostASessionFewAnswers) {
  SimCluster cluster(1, {.servers = 12, .workstations = 12});
  cluster.run([&] {
    const auto watches = [&] {
      int64_t count = 0;
      for (const std::string& name : cluster.names(Role::workstation))
        count += cluster.machine(name).loop().counter("locate_watches_total");
      return count;
    };
    std::vector<std::string> most = cluster.names(Role::server);
    most.resize(8);
    cluster.loop().sleep_for(10s);
    for (const std::string& server : most) cluster.kill(server);
    cluster.loop().sleep_for(1s);
    const int64_t before = watches();
    for (const std::string& server : most) {
      cluster.start(server);
      cluster.loop().sleep_for(20ms);
    }
    cluster.loop().sleep_for(1s);
    EXPECT_LT((watches() - before) / 12, 6);
  });
}

class Flaps : public testing::TestWithParam<uint64_t> {};

// Groups are handed back a second or two after each heal, so searches overlap with changes of leader.
TEST_P(Flaps, NoCallStallsOnceShortPartitionsHaveHealed) {
  SimCluster cluster(GetParam(), {.workstations = 4});
  cluster.run([&] {
    Loop& loop = cluster.loop();
    cluster.world().network().loss = 0.02;
    Instant healed = loop.now();
    bool done = false;
    Threads callers(loop);
    for (const std::string& name : cluster.names(Role::workstation)) {
      callers.spawn([&, name] {
        cluster.on(name, [&](Client& client) {
          while (!done) {
            client.session.loop().sleep_for(Duration(loop.random_below(Duration(300ms).count())));
            const Instant began = loop.now();
            EXPECT_OK(object::info(client.session.kernel(), client.login.root, client.deadline()));
            EXPECT_LT((loop.now() - std::clamp(healed, began, loop.now())) / 1ms, 1500);
          }
        });
      });
    }
    for (int flap = 0; flap < 60; ++flap) {
      std::vector<std::string> side{"s" + std::to_string(loop.random_below(3))};
      if (loop.random_below(2) == 0) side.push_back("w" + std::to_string(loop.random_below(4)));
      cluster.partition(side, loop.random_below(2) == 0);
      healed = kNever;
      loop.sleep_for(200ms + Duration(loop.random_below(Duration(300ms).count())));
      cluster.world().heal();
      healed = loop.now();
      loop.sleep_for(Duration(loop.random_below(Duration(flap % 3 == 0 ? 8s : 1s).count())));
    }
    done = true;
    callers.join();
  });
}

// Every client hears of a new leader several times, while their key exchanges are what keeps it busy.
TEST(BusyLeader, NewsOfItCostsItNoFurtherKeyExchange) {
  SimCluster cluster(1, {.servers = 1, .workstations = 0});
  cluster.run([&] {
    Client& client = cluster.client();
    Kernel& kernel = client.session.kernel();
    must(client.session.locator().map(client.deadline()));
    cluster.loop().sleep_for(5s);
    const int64_t& channels = cluster.machine("s0").loop().counter("kernel_server_channels");
    const int64_t before = channels;
    cluster.machine("s0").pause();
    Threads calls(cluster.loop());
    calls.spawn([&] { EXPECT_OK(object::info(kernel, client.login.root, client.deadline())); });
    for (int count = 0; count < 4; ++count) {
      cluster.loop().sleep_for(250ms);
      kernel.hint(client.login.root.port, cluster.config("s0").address);
    }
    cluster.machine("s0").resume();
    calls.join();
    cluster.loop().sleep_for(100ms);
    EXPECT_EQ(channels - before, 1);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Flaps, testing::ValuesIn(seeds(4)));

}  // namespace
}  // namespace wick::test
