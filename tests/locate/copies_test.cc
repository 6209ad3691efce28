// Somebody starts copies of the servers' folders on other machines, while the cluster itself runs.

#include "client/locate/locator.h"
#include "platform/sim/loop_set.h"
#include "replica/host/recovery_plan.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {
namespace {

class CopiedCluster : public testing::TestWithParam<uint64_t> {
 protected:
  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      cluster_.world().network().loss = 0.02;
      cluster_.loop().sleep_for(10s);
      for (const std::string& name : servers_) {
        copies_.push_back(&cluster_.world().add_machine("copy of " + name));
        copies_.back()->copy_disk_of(cluster_.machine(name));
      }
      file_ = must(Files(cluster_.client()).create(Bytes("made since the copy"))).capability;
      body();
      for (sim::Machine* copy : copies_) copy->kill();
    });
  }

  // The copies are told each other's addresses.
  void start_copies() {
    ClusterAddress seeds{cluster_.address().port, {}};
    for (sim::Machine* copy : copies_) seeds.seeds.push_back({copy->ip(), udp_port()});
    for (size_t index = 0; index < copies_.size(); ++index) {
      NodeConfig config = cluster_.config(servers_[index]);
      config.address = seeds.seeds[index];
      config.cluster = seeds;
      copies_[index]->start([&copy = *copies_[index], config] {
        const auto node = ServerNode::start(copy.loop(), sim::loop_sets(copy.loop()), copy.disk(), config);
        ASSERT_OK(node);
        Signal(copy.loop()).wait();
      });
    }
  }

  void cut_copies_off_from_the_servers() {
    for (sim::Machine* copy : copies_) {
      for (const std::string& name : servers_) {
        cluster_.world().cut_link(*copy, cluster_.machine(name));
        cluster_.world().cut_link(cluster_.machine(name), *copy);
      }
    }
  }

  void recover_copies() {
    std::vector<proto::ServerRecord> known;
    for (size_t index = 0; index < copies_.size(); ++index) {
      known.push_back(cluster_.config(servers_[index]).server_record());
      known.back().set_address(Address{copies_[index]->ip(), udp_port()}.packed());
    }
    bool recovered = false;
    sim::Machine& desk = cluster_.world().add_machine("beside the copies");
    for (const std::string& name : servers_) cluster_.world().cut_link(desk, cluster_.machine(name));
    desk.start([&] {
      const auto kernel = must(Kernel::open(desk.loop(), {}));
      replica::RecoveryPlanner planner(*kernel, cluster_.keys(), known);
      const Instant deadline = desk.loop().now() + 30s;
      must(planner.carry_out(must(planner.plan(servers_, deadline)), deadline));
      recovered = true;
    });
    while (!recovered) cluster_.loop().sleep_for(100ms);
  }

  void cut_client_off_from(sim::Machine& machine) {
    cluster_.world().cut_link(cluster_.machine("w0"), machine);
    cluster_.world().cut_link(machine, cluster_.machine("w0"));
  }

  void expect_client_with_the_original() {
    cluster_.on("w0", [&](Client& client) {
      for (const proto::ServerRecord& server : client.session.locator().known()->servers())
        EXPECT_EQ(Address::unpack(server.address()).text(), cluster_.config(server.name()).address.text());
      EXPECT_OK(object::info(client.session.kernel(), file_, client.deadline()));
    });
  }

  void expect_visitor_refused_alone(const std::function<void()>& during_visit = nullptr) {
    Loop& loop = cluster_.loop();
    const SessionOptions options{.pass = cluster_.login().file_pass};
    const auto trial =
        must(Session::open(loop, {cluster_.address().port, {{copies_[0]->ip(), udp_port()}}}, options));
    const Capability root = cluster_.login().root;
    EXPECT_OK(object::info(trial->kernel(), root, loop.now() + 5s));
    if (during_visit) {
      // A point has the time at which it was first given, so the next must follow a new entry.
      loop.sleep_for(2s);
      during_visit();
      EXPECT_OK(object::info(trial->kernel(), root, loop.now() + 5s));
      loop.sleep_for(2s);
    }
    const auto back = must(Session::open(loop, cluster_.address(), options));
    back->locator().points().inherit(kFirstNameGroup, *trial->locator().points().all()[kFirstNameGroup]);
    EXPECT_CODE(object::info(back->kernel(), root, loop.now() + 5s), Code::unavailable);
    expect_client_with_the_original();
  }

  uint16_t udp_port() { return cluster_.config("s0").address.udp_port; }

  SimCluster cluster_{GetParam()};
  std::vector<std::string> servers_ = cluster_.names(Role::server);
  std::vector<sim::Machine*> copies_;
  Capability file_;
};

TEST_P(CopiedCluster, ACopyThatReachesOnlyTheClientsDoesNotDrawThem) {
  run([&] {
    cut_copies_off_from_the_servers();
    start_copies();
    cluster_.loop().sleep_for(20s);
    expect_client_with_the_original();

    // The copies still beckon while the cluster is down.
    for (const std::string& name : servers_) cluster_.kill(name);
    cluster_.loop().sleep_for(20s);
    for (const std::string& name : servers_) cluster_.start(name);
    cluster_.wait_until_serving();
    expect_client_with_the_original();
  });
}

TEST_P(CopiedCluster, NorDoesItWhileOneOfTheOriginalsIsDown) {
  run([&] {
    cluster_.kill("s1");
    cut_copies_off_from_the_servers();
    start_copies();
    cluster_.loop().sleep_for(20s);
    expect_client_with_the_original();
  });
}

TEST_P(CopiedCluster, ClientsFollowTheServersToWhereTheCopiesWere) {
  run([&] {
    cut_copies_off_from_the_servers();
    start_copies();
    cluster_.loop().sleep_for(20s);
    for (size_t index = 0; index < servers_.size(); ++index) {
      copies_[index]->kill();
      cluster_.kill(servers_[index]);
      copies_[index]->copy_disk_of(cluster_.machine(servers_[index]));
    }
    start_copies();
    cluster_.on("w0", [&](Client& client) {
      EXPECT_OK(object::info(client.session.kernel(), file_, client.session.loop().now() + 5s));
    });
  });
}

TEST_P(CopiedCluster, ACopyThatWasRecoveredDoesNotPassForTheClusterThatHasGoneOn) {
  run([&] {
    cut_copies_off_from_the_servers();
    for (sim::Machine* copy : copies_) cut_client_off_from(*copy);
    start_copies();
    recover_copies();
    cluster_.loop().sleep_for(20s);
    expect_client_with_the_original();

    cluster_.world().heal();
    cut_copies_off_from_the_servers();
    for (const std::string& name : servers_) cut_client_off_from(cluster_.machine(name));
    cluster_.on("w0", [&](Client& client) {
      for (sim::Machine* copy : copies_) {
        client.session.kernel().hint(file_.port, {copy->ip(), udp_port()});
        EXPECT_CODE(object::info(client.session.kernel(), file_, client.session.loop().now() + 10s),
                    Code::unavailable);
      }
    });
    EXPECT_GT(cluster_.world().total("replica_points_lacked_total"), 0);
    cluster_.world().heal();
    cut_copies_off_from_the_servers();
    expect_client_with_the_original();
  });
}

TEST_P(CopiedCluster, AClientThatIsCutOffMeanwhileStaysWithTheOriginal) {
  run([&] {
    expect_client_with_the_original();
    cut_copies_off_from_the_servers();
    for (const std::string& name : servers_)
      cluster_.world().cut_link(cluster_.machine("w0"), cluster_.machine(name));
    start_copies();
    cluster_.loop().sleep_for(20s);
    const auto map = cluster_.node("w0")->session().locator().known();
    EXPECT_EQ(map->servers(0).address(), cluster_.config("s0").address.packed());
    cluster_.world().heal();
    cut_copies_off_from_the_servers();
    expect_client_with_the_original();
  });
}

TEST_P(CopiedCluster, SoDoesAnIdleOneIfTheCopyIsAMinuteOld) {
  run([&] {
    cluster_.loop().sleep_for(70s);
    cut_copies_off_from_the_servers();
    for (const std::string& name : servers_) cluster_.kill(name);
    start_copies();
    cluster_.loop().sleep_for(20s);
    for (const std::string& name : servers_) cluster_.start(name);
    cluster_.wait_until_serving();
    expect_client_with_the_original();
  });
}

TEST_P(CopiedCluster, AClientThatHasBeenToTheCopyIsRefusedAndStopsNobodyElse) {
  run([&] {
    cut_copies_off_from_the_servers();
    start_copies();
    cluster_.loop().sleep_for(5s);
    expect_visitor_refused_alone();
    EXPECT_EQ(cluster_.waiting_for(), "");
  });
}

TEST_P(CopiedCluster, NorDoesOneWhoseVisitFellIntoAnElection) {
  run([&] {
    cut_copies_off_from_the_servers();
    start_copies();
    for (const std::string& name : servers_) {
      cluster_.loop().sleep_for(15s);
      expect_visitor_refused_alone([&] { cluster_.kill(name); });
      cluster_.start(name);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, CopiedCluster, testing::ValuesIn(seeds(3)));

}  // namespace
}  // namespace wick::test
