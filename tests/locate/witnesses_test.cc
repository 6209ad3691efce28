// The servers' whole machines go back in time, or are copied, and only a client can tell.
#include "client/locate/locator.h"
#include "replica/host/recovery_plan.h"
#include "support/sim_cluster.h"
#include "wick/names.h"

namespace wick::test {
namespace {

class Witnesses : public testing::TestWithParam<uint64_t> {
 protected:
  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      cluster_.world().network().loss = 0.02;
      EXPECT_OK(make("w0", "earlier"));
      cluster_.loop().sleep_for(3s);
      for (const std::string& name : servers_) cluster_.machine(name).remember_disk();
      body();
    });
  }

  void go_back() {
    for (const std::string& name : servers_) {
      cluster_.machine(name).lose_power();
      cluster_.machine(name).roll_back_disk();
    }
    for (const std::string& name : servers_) cluster_.start(name);
  }

  Result<void> on(const std::string& node, const std::function<Result<void>(Client&)>& program) {
    Result<void> outcome;
    cluster_.on(node, [&](Client& client) {
      Client brief = client;
      brief.timeout = 5s;
      outcome = program(brief);
    });
    return outcome;
  }

  Result<void> make(const std::string& node, const std::string& name) {
    return on(node, [&](Client& client) -> Result<void> {
      WICK_TRY(Names(client).mkdir({client.login.root, {name}}));
      return {};
    });
  }

  Result<void> find(const std::string& node, const std::string& name) {
    return on(node, [&](Client& client) -> Result<void> {
      WICK_TRY(Names(client).lookup({client.login.root, {name}}));
      return {};
    });
  }

  void excuse(const std::string& node) {
    const auto kernel = must(Kernel::open(cluster_.loop(), {}));
    const std::array known{cluster_.config("s0").server_record()};
    must(replica::RecoveryPlanner(*kernel, cluster_.keys(), known)
             .excuse(cluster_.machine(node).ip(), cluster_.loop().now() + 30s));
  }

  Points& points_of(const std::string& node) { return cluster_.node(node)->session().locator().points(); }

  SimCluster cluster_{GetParam(), {.workstations = 2, .server_cores = GetParam() % 2 == 0 ? 4U : 1U}};
  std::vector<std::string> servers_ = cluster_.names(Role::server);
};

TEST_P(Witnesses, AnIdleOneStopsServersThatHaveGoneBackUntilTheyAreRecovered) {
  run([&] {
    cluster_.kill("w1");
    EXPECT_OK(make("w0", "later"));
    go_back();
    cluster_.loop().sleep_for(10s);
    cluster_.start("w1");
    for (int starts = 0; starts < 2; ++starts) {
      cluster_.loop().sleep_for(5s);
      const std::string witness = Address{cluster_.machine("w0").ip()}.ip_text();
      const Result<void> found = find("w1", "later");
      ASSERT_TRUE(failed_with(found, Code::unavailable));
      EXPECT_TRUE(found.error().message.contains(witness + " has seen changes")) << found.error().message;
      for (const std::string& name : servers_)
        EXPECT_TRUE(cluster_.node(name)->waiting_for().contains(witness));
      // The servers remember it.
      cluster_.kill("w0");
      for (const std::string& name : servers_) cluster_.restart(name);
    }
    cluster_.recover(servers_);
    EXPECT_OK(find("w1", "earlier"));
    EXPECT_CODE(find("w1", "later"), Code::not_found);
  });
}

TEST_P(Witnesses, OneIsNeverToldThatItsChangeIsMissing) {
  run([&] {
    EXPECT_OK(make("w0", "later"));
    cluster_.partition({"w0"});
    cluster_.restart("w1");
    cluster_.kill("w1");
    go_back();
    cluster_.start("w1");
    cluster_.loop().sleep_for(2s);
    // The second history overtakes the first, and its answer is one that the shards repeat.
    for (int number = 0; number < 20; ++number) {
      EXPECT_OK(make("w1", std::to_string(number)));
      EXPECT_CODE(find("w1", "later"), Code::not_found);
    }
    for (int again = 0; again < 8; ++again) EXPECT_CODE(find("w1", "later"), Code::not_found);
    cluster_.world().heal();
    EXPECT_CODE(find("w0", "later"), Code::unavailable);
    excuse("w0");
    EXPECT_CODE(find("w0", "later"), Code::not_found);
    EXPECT_OK(find("w1", "0"));
  });
}

TEST_P(Witnesses, APointThatTheServersDidNotMakeStopsNobody) {
  run([&] {
    const Point real = *points_of("w0").all()[kFirstNameGroup];
    Point forged = real;
    forged.index += 1'000'000;
    points_of("w0").note(kFirstNameGroup, real, forged);
    for (const std::string& name : servers_) cluster_.restart(name);
    cluster_.wait_until_serving();
    EXPECT_OK(make("w0", "later"));
    EXPECT_OK(find("w1", "later"));
    EXPECT_EQ(cluster_.world().total("replica_points_lacked_total"), 0);
  });
}

TEST_P(Witnesses, NoneObjectsToPowerCutsOrToOneOldDisk) {
  run([&] {
    for (int round = 0; round < 6; ++round) {
      EXPECT_OK(make("w0", std::to_string(round)));
      for (const std::string& name : servers_) cluster_.machine(name).lose_power();
      if (round % 2 == 0) cluster_.machine(servers_[round / 2]).roll_back_disk();
      for (const std::string& name : servers_) cluster_.start(name);
      cluster_.wait_until_serving();
      EXPECT_OK(find("w1", std::to_string(round)));
    }
    EXPECT_EQ(cluster_.world().total("replica_points_lacked_total"), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Witnesses, testing::ValuesIn(seeds(4)));

}  // namespace
}  // namespace wick::test
