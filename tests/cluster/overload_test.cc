// Servers that are short of processor time, under calls that keep coming whatever became of earlier ones.
// There are a quarter as many clients as in the studio, so a server that is four times too slow is as busy as
// a real one.
#include "client/connect/channels.h"
#include "support/server_costs.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {
namespace {

constexpr size_t kClients = 250;
constexpr Duration kCallGap = 1000ms / 60;
constexpr Duration kCallTimeout = 2s;
constexpr size_t kFiles = 240;

struct Tally {
  size_t calls = 0;
  size_t failed = 0;
  Duration longest{};
  int64_t handshakes = 0;
  int64_t elections = 0;
};

class Overload : public testing::Test {
 protected:
  // Runs `events` while every client calls, on servers that take `slowness` times as long as real ones.
  void under_load(int slowness, const std::function<void()>& events) {
    cluster_.run([&] {
      for (size_t file = 0; file < kFiles; ++file)
        files_.push_back(must(Files(cluster_.client()).create(Bytes("x"))));
      cluster_.world().network().loss = 0.02;
      Threads clients(cluster_.loop());
      for (const std::string& name : cluster_.names(Role::workstation)) {
        clients.spawn([this, name] { cluster_.on(name, [this](Client& client) { keep_calling(client); }); });
      }
      cluster_.loop().sleep_for(2s);
      slowness_ = slowness;
      for (const std::string& name : cluster_.names(Role::server))
        charge_as_a_server(cluster_.machine(name), slowness_);
      events();
      calling_ = false;
      clients.join();
    });
  }

  // Of the calls that end in the time to come.
  Tally watch_for(Duration time) {
    const auto handshakes = [&] { return cluster_.world().total("kernel_handshakes_total"); };
    const auto elections = [&] { return cluster_.world().total("replica_leaderships_total"); };
    tally_ = {.handshakes = -handshakes(), .elections = -elections()};
    cluster_.loop().sleep_for(time);
    tally_.handshakes += handshakes();
    tally_.elections += elections();
    return tally_;
  }

  void expect_caught_up() {
    const Tally tally = watch_for(1s);
    EXPECT_GT(tally.calls, kClients * (1s / kCallGap) * 9 / 10);
    EXPECT_EQ(tally.failed, 0);
    EXPECT_LT(tally.longest, 500ms);
  }

  void expect_quick_failover(const std::function<void(const std::string&)>& silence) {
    under_load(4, [&] {
      silence(cluster_.leader(kFirstNameGroup + 1));
      const Tally tally = watch_for(3s);
      EXPECT_EQ(tally.failed, 0);
      EXPECT_LT(tally.longest, 1s);
      // One with each new leader, and a few from the clients that used to ask the silent server.
      EXPECT_LT(tally.handshakes, kClients * 3 / 2);
    });
  }

  SimCluster cluster_{1, {.servers = 12, .workstations = kClients}};
  int slowness_ = 1;
  bool long_lived_ = false;  // The clients keep their channels open, as processors and mounts do.
  std::vector<File> files_;

 private:
  void keep_calling(Client& client) {
    Loop& loop = client.session.loop();
    if (long_lived_) keep_channels_open(client.session);
    Threads calls(loop);
    while (loop.sleep_for(Duration(loop.random_below(2 * kCallGap.count()))), calling_) {
      calls.spawn([&] {
        const Instant began = loop.now();
        const Capability file = files_[loop.random_below(kFiles)].capability;
        if (!object::info(client.session.kernel(), file, began + kCallTimeout)) ++tally_.failed;
        ++tally_.calls;
        tally_.longest = std::max(tally_.longest, loop.now() - began);
      });
    }
  }

  bool calling_ = true;
  Tally tally_;
};

TEST_F(Overload, NoCallWaitsASecondForAKilledLeader) {
  expect_quick_failover([&](const std::string& leader) { cluster_.kill(leader); });
}

TEST_F(Overload, NoCallWaitsASecondForAPausedLeader) {
  expect_quick_failover([&](const std::string& leader) { cluster_.machine(leader).pause(); });
}

TEST_F(Overload, NoCallWaitsASecondForALeaderThatIsCutOff) {
  expect_quick_failover([&](const std::string& leader) { cluster_.partition({leader}); });
}

TEST_F(Overload, ALongLivedNodeNeedsNoHandshakeWithTheSuccessor) {
  long_lived_ = true;
  under_load(4, [&] {
    cluster_.loop().sleep_for(1s);
    // To each server, to each group's leader and successor, and to the cluster's port.
    EXPECT_LE(cluster_.machine("w0").loop().counter("kernel_client_channels"), 12 + 2 * kFoundedGroups + 1);
    cluster_.kill(cluster_.leader(kFirstNameGroup + 1));
    const Tally tally = watch_for(1s);
    EXPECT_EQ(tally.failed, 0);
    EXPECT_LT(tally.longest, 350ms);
    EXPECT_LT(tally.handshakes, kClients / 5);
  });
}

// The successor then has all that it can do, until the pause ends.
TEST_F(Overload, OnePauseAmongHalfBusyServersDoesNotSpread) {
  under_load(16, [&] {
    sim::Machine& leader = cluster_.machine(cluster_.leader(kRunGroup));
    leader.pause();
    const Tally paused = watch_for(3s);
    EXPECT_LE(paused.elections, 2);
    EXPECT_LT(paused.failed, paused.calls / 6);
    leader.resume();
    cluster_.loop().sleep_for(3s);
    expect_caught_up();
  });
}

TEST_F(Overload, ServersThatAreAllSlowForAWhileCauseNoSearchAndCatchUp) {
  under_load(32, [&] {
    const Tally slow = watch_for(2s);
    EXPECT_EQ(slow.elections, 0);
    EXPECT_LT(slow.handshakes, kClients / 10);
    slowness_ = 8;
    cluster_.loop().sleep_for(1s);
    expect_caught_up();
  });
}

TEST_F(Overload, EveryCallIsServedSoonAfterMostServersRestartTogether) {
  under_load(4, [&] {
    std::vector<std::string> servers = cluster_.names(Role::server);
    servers.resize(9);
    for (const std::string& server : servers) cluster_.kill(server);
    cluster_.loop().sleep_for(3s);
    for (const std::string& server : servers) cluster_.start(server);
    cluster_.loop().sleep_for(2s);
    // Those that still fail were made before the majority had elected its leaders.
    const Tally tally = watch_for(2s);
    EXPECT_LT(tally.failed, tally.calls / 500);
    expect_caught_up();
  });
}

// A quarter of a core each is about what servers get when the whole studio shares one machine.
TEST_F(Overload, SoIsItWhenTheServersAreShortOfCores) {
  long_lived_ = true;
  size_t failed = 0;
  under_load(16, [&] {
    std::vector<std::string> servers = cluster_.names(Role::server);
    servers.resize(8);
    for (const std::string& server : servers) cluster_.kill(server);
    cluster_.loop().sleep_for(1s);
    for (const std::string& server : servers) cluster_.start(server);
    cluster_.loop().sleep_for(5s);
    failed = watch_for(2s).failed;
  });
  EXPECT_EQ(failed, 0);
}

TEST(Outage, AnIdleNodeBacksOffWhileEveryServerIsDown) {
  SimCluster cluster(1, {.servers = 12, .processors = 1, .workstations = 1});
  cluster.run([&] {
    cluster.loop().sleep_for(5s);
    for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
    cluster.loop().sleep_for(30s);
    const auto sent_by = [&](const char* node) {
      return cluster.machine(node).loop().counter("kernel_packets_sent_total");
    };
    const int64_t workstation = sent_by("w0");
    const int64_t processor = sent_by("p0");
    cluster.loop().sleep_for(60s);
    EXPECT_LT(sent_by("w0") - workstation, 60 * 15);
    EXPECT_LT(sent_by("p0") - processor, 60 * 40);
    for (const std::string& server : cluster.names(Role::server)) cluster.start(server);
    cluster.wait_until_serving(2s);
  });
}

// One packet for each call would be nearly twice what the server can take.
TEST_F(Overload, AHotServerKeepsUpBecauseCallsSharePackets) {
  under_load(1, [&] {
    std::ranges::fill(files_, File(files_.front()));
    cluster_.loop().sleep_for(1s);
    slowness_ = 7;
    cluster_.loop().sleep_for(2s);
    const Tally tally = watch_for(1s);
    EXPECT_GT(tally.calls, kClients * (1s / kCallGap) * 9 / 10);
    EXPECT_LT(tally.longest, 1s);
  });
}

}  // namespace
}  // namespace wick::test
