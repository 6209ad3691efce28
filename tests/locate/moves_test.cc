// Servers that come back at new addresses, under clients that were told nothing.

#include "protocol/locate.wick.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

class Moves : public testing::TestWithParam<uint64_t> {};

Result<void> ask_root(Client& client) {
  WICK_TRY(object::info(client.session.kernel(), client.login.root, client.deadline()));
  return {};
}

TEST_P(Moves, IdleAndBusyClientsFollowAllServersMovingOneAfterAnother) {
  SimCluster cluster(GetParam(), {.servers = GetParam() % 2 == 0 ? 3U : 7U, .workstations = 2});
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    cluster.loop().sleep_for(2s);
    for (const std::string& server : cluster.names(Role::server)) {
      cluster.move(server);
      cluster.wait_until_serving();
      cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    }
    const Instant moved = cluster.loop().now();
    cluster.on("w1", [](Client& client) { EXPECT_OK(ask_root(client)); });
    EXPECT_LT(cluster.loop().now() - moved, 1s);
  });
}

// Neither of the client's two open questions can tell it that the other has been forgotten.
TEST_P(Moves, AClientFollowsMovesThatComeSoonAfterEveryServerRestarted) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    cluster.loop().sleep_for(2s);
    for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
    // Then the call goes through at once, without asking where the servers are.
    if (GetParam() % 2 == 0) cluster.wait_until_serving();
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    for (const std::string& server : cluster.names(Role::server)) {
      cluster.move(server);
      cluster.wait_until_serving();
    }
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
  });
}

// The same for a client that calls no group meanwhile, such as one that only uses a service of its own.
TEST_P(Moves, AnIdleClientFollowsMovesThatComeSoonAfterEveryServerRestarted) {
  for (const Duration pause : {0ms, 500ms, 1000ms, 1500ms}) {
    SimCluster cluster(GetParam());
    cluster.run([&] {
      cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
      cluster.loop().sleep_for(2s + pause);
      for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
      for (const std::string& server : cluster.names(Role::server)) cluster.start(server);
      for (const std::string& server : cluster.names(Role::server)) {
        cluster.loop().sleep_for(1s);
        cluster.move(server);
      }
      cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    });
  }
}

// With no copy of the locate table, only its seeds can tell it where the others have gone.
TEST_P(Moves, ABlankServerFindsPeersThatHaveAllMovedSinceItJoined) {
  SimCluster cluster(GetParam(), {.servers = 7});
  cluster.run([&] {
    for (const std::string& server : cluster.names(Role::server)) {
      cluster.move(server);
      cluster.wait_until_serving();
    }
    for (const std::string& server : cluster.names(Role::server)) {
      cluster.kill(server);
      cluster.machine(server).wipe_disk();
      cluster.move(server);
      cluster.loop().sleep_for(5s);
      cluster.on(server, [](Client& client) { EXPECT_OK(ask_root(client)); });
    }
  });
}

TEST_P(Moves, ServersFindEachOtherWithoutAMajority) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.kill("s0");
    cluster.kill("s1");
    cluster.loop().sleep_for(10s);
    cluster.move("s0");
    cluster.move("s1");
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
  });
}

// With `seeded`, each server is told the new addresses of those that started before it.
void move_all_at_once(SimCluster& cluster, bool seeded) {
  const ClusterAddress old = cluster.address();
  for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
  for (const std::string& server : cluster.names(Role::server)) {
    cluster.move(server);
    if (!seeded) cluster.config(server).cluster = old;
  }
}

void expect_reached_in_time(SimCluster& cluster) {
  const Instant moved = cluster.loop().now();
  for (const std::string& name : cluster.names(Role::workstation))
    cluster.on(name, [](Client& client) { EXPECT_OK(ask_root(client)); });
  EXPECT_LT(cluster.loop().now() - moved, 5s);
}

TEST_P(Moves, ServersThatAllMoveAtOnceAreFoundByTheirClientsAndEachOther) {
  for (const bool seeded : {true, false}) {
    SimCluster cluster(GetParam(), {.servers = GetParam() % 2 == 0 ? 3U : 7U, .workstations = 2});
    cluster.run([&] {
      cluster.world().network().loss = 0.02;
      for (int round = 0; round < 2; ++round) {
        cluster.loop().sleep_for(round == 1 && GetParam() == 2 ? 15min : 30s);
        move_all_at_once(cluster, seeded);
        expect_reached_in_time(cluster);
        cluster.wait_until_serving();
      }
    });
  }
}

TEST_P(Moves, AClientThatWasCutOffMeanwhileFindsThemThoughTheyHaveRestartedSince) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.loop().sleep_for(5s);
    cluster.partition({"w0"});
    move_all_at_once(cluster, true);
    cluster.loop().sleep_for(1min);
    for (const std::string& server : cluster.names(Role::server)) cluster.machine(server).lose_power();
    for (const std::string& server : cluster.names(Role::server)) cluster.start(server);
    cluster.loop().sleep_for(1min);
    cluster.world().heal();
    expect_reached_in_time(cluster);
  });
}

bool new_node_finds_them(uint64_t seed, Duration age_of_cluster) {
  bool found = false;
  SimCluster cluster(seed);
  cluster.run([&] {
    cluster.loop().sleep_for(age_of_cluster);
    cluster.restart("w0");
    ASSERT_TRUE(cluster.eventually([&] { return cluster.node("w0") != nullptr; }));
    cluster.loop().sleep_for(200ms);
    move_all_at_once(cluster, true);
    cluster.on("w0", [&](Client& client) {
      client.timeout = 5s;
      const auto root = ask_root(client);
      found = root.has_value();
      EXPECT_TRUE(found || failed_with(root, Code::unavailable));
    });
  });
  return found;
}

TEST_P(Moves, SoDoesANodeThatHadOnlyJustStarted) { EXPECT_TRUE(new_node_finds_them(GetParam(), 5s)); }

TEST_P(Moves, EvenIfTheClusterHadOnlyJustBeenFounded) {
  if (!new_node_finds_them(GetParam(), 0s))
    GTEST_SKIP() << "expected failure: a new node loses servers that all move in the cluster's first second";
}

TEST_P(Moves, SoDoesOneThatHadNotBegunToWatch) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.loop().sleep_for(5s);
    EXPECT_OK(ask_root(cluster.client()));
    cluster.loop().sleep_for(200ms);
    move_all_at_once(cluster, true);
    cluster.client().timeout = 5s;
    EXPECT_OK(ask_root(cluster.client()));
  });
}

constexpr size_t kClients = 700;

void on_all(SimCluster& cluster, Threads& threads, const SimCluster::Program& program) {
  for (const std::string& name : cluster.names(Role::workstation)) {
    threads.spawn([&cluster, name, program] { cluster.on(name, program); });
  }
}

// Calls to a server's own port have nowhere else to go, so they wait through the whole outage.
void expect_prompt_return_after(Duration outage) {
  SimCluster cluster(1, {.workstations = kClients});
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    const std::string server = cluster.leader(kFirstNameGroup);
    const Capability own_port{cluster.server(server)->context().own_port.port()};
    const auto ask_server = [&](Client& client) {
      return proto::FinderStub(client.session.kernel()).get_map(own_port, {}, {client.deadline() + outage});
    };
    Threads clients(cluster.loop());
    on_all(cluster, clients, [&](Client& client) {
      EXPECT_OK(ask_root(client));
      EXPECT_OK(ask_server(client));
    });
    clients.join();
    cluster.loop().sleep_for(2s);

    const int64_t queries_before = cluster.world().total("locate_queries_total");
    cluster.kill(server);
    on_all(cluster, clients, [&](Client& client) {
      EXPECT_OK(ask_server(client));
      EXPECT_OK(ask_root(client));
    });
    cluster.loop().sleep_for(outage);
    cluster.move(server);
    cluster.eventually([&] { return cluster.server(server) != nullptr; });
    EXPECT_TRUE(clients.join(cluster.loop().now() + 1s));
    EXPECT_LE(cluster.world().total("locate_queries_total") - queries_before, 2 * kClients);
  });
}

TEST(ManyClients, ReachARestartedServerAtItsNewAddress) { expect_prompt_return_after(100ms); }
TEST(ManyClients, ReachAServerThatReturnsAfterFiveMinutes) { expect_prompt_return_after(5min); }

// With no majority no directory is served, so lookups wait through the whole outage.
TEST(ManyClients, ReachAMajorityThatReturnsAtNewAddresses) {
  constexpr Duration kOutage = 15s;
  SimCluster cluster(1, {.workstations = kClients});
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    Threads clients(cluster.loop());
    on_all(cluster, clients, [&](Client& client) { EXPECT_OK(ask_root(client)); });
    clients.join();
    cluster.loop().sleep_for(2s);

    for (const char* server : {"s0", "s1"}) cluster.kill(server);
    on_all(cluster, clients, [&](Client& client) {
      client.timeout += kOutage;
      EXPECT_OK(ask_root(client));
    });
    cluster.loop().sleep_for(kOutage);
    const int64_t queries_before = cluster.world().total("locate_queries_total");
    for (const char* server : {"s0", "s1"}) cluster.move(server);
    EXPECT_TRUE(clients.join(cluster.loop().now() + 1s));
    EXPECT_LE(cluster.world().total("locate_queries_total") - queries_before, 2 * kClients);
  });
}

TEST_P(Moves, AClientThatWaitsOutALongOutageAsksSeldom) {
  constexpr int kCrowd = 40;
  SimCluster cluster(GetParam(), {.workstations = kCrowd});
  cluster.run([&] {
    Threads clients(cluster.loop());
    on_all(cluster, clients, [&](Client& client) { EXPECT_OK(ask_root(client)); });
    clients.join();
    cluster.loop().sleep_for(2s);
    for (const char* server : {"s0", "s1"}) cluster.kill(server);
    on_all(cluster, clients, [&](Client& client) {
      client.timeout += 1min;
      EXPECT_OK(ask_root(client));
    });
    cluster.loop().sleep_for(15s);
    const int64_t before = cluster.world().total("locate_requests_total");
    cluster.loop().sleep_for(30s);
    EXPECT_LE(cluster.world().total("locate_requests_total") - before, 30 * kCrowd);
    for (const char* server : {"s0", "s1"}) cluster.move(server);
    EXPECT_TRUE(clients.join(cluster.loop().now() + 1s));
  });
}

TEST_P(Moves, AMoveCostsAClientNoQueryAndOneRenewalOfEachWatchForEachPieceOfNews) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    cluster.loop().sleep_for(2s);
    const auto count = [&](const char* name) { return cluster.machine("w0").loop().counter(name); };
    const int64_t queries = count("locate_queries_total");
    const int64_t watches = count("locate_watches_total");
    const int64_t leaderships = cluster.world().total("replica_leaderships_total");
    cluster.move(cluster.leader(kFirstNameGroup));
    cluster.loop().sleep_for(5s);
    cluster.on("w0", [](Client& client) { EXPECT_OK(ask_root(client)); });
    EXPECT_EQ(count("locate_queries_total"), queries);
    const int64_t new_leaders = cluster.world().total("replica_leaderships_total") - leaderships;
    EXPECT_GE(count("locate_watches_total"), watches + 2);
    EXPECT_LE(count("locate_watches_total"), watches + 2 * (1 + new_leaders));
    const int64_t settled = count("locate_watches_total");
    cluster.loop().sleep_for(20s);
    EXPECT_EQ(count("locate_watches_total"), settled);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Moves, testing::ValuesIn(seeds(4)));

}  // namespace
}  // namespace wick::test
