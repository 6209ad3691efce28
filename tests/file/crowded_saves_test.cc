// Every processor saves a frame at the same moment, which fills the links into the servers.
#include <fmt/format.h>

#include "file/file_testing.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {
namespace {

constexpr size_t kServers = 4;
constexpr size_t kProcessors = 120;
constexpr size_t kFrameBytes = 1536 << 10;
constexpr uint64_t kLink = 20'000'000;

TEST(CrowdedSaves, ChangeNoLeader) {
  SimCluster cluster(1, {.servers = kServers, .processors = kProcessors});
  int64_t new_leaders = 0;
  cluster.run([&] {
    Loop& loop = cluster.loop();
    loop.sleep_for(2s);
    cluster.world().network() = {.loss = 0.02,
                                 .delay = 1ms,
                                 .link_bytes_per_second = kLink,
                                 .link_queue_bytes = 16 << 20,
                                 .mtu = 9000};
    new_leaders = -cluster.world().total("replica_leaderships_total");
    Threads processors(loop);
    for (const std::string& name : cluster.names(Role::processor)) {
      processors.spawn([&, name] {
        cluster.on(name, [&](Client& client) {
          std::string frame(kFrameBytes, 0);
          for (size_t at = 0; at < kFrameBytes; at += 4096)
            frame.replace(at, 24, fmt::format("{:12}{:12}", name, at));
          EXPECT_OK(Files({client.session, client.login, 5min}).create(Bytes(std::move(frame))));
        });
      });
    }
    processors.join();
    new_leaders += cluster.world().total("replica_leaderships_total");
  });
  EXPECT_EQ(new_leaders, 0);
}

// Gives the bytes that all machines have received, for each byte of the files' two first copies.
double save_together(SimCluster& cluster, size_t size, const std::function<void()>& meanwhile = [] {}) {
  cluster.loop().sleep_for(2s);
  cluster.world().network() = {
      .loss = 0.02, .delay = 1ms, .link_bytes_per_second = kLink, .link_queue_bytes = 16 << 20, .mtu = 9000};
  const int64_t before = cluster.world().total("kernel_bytes_received_total");
  std::vector<Saved> saved;
  Threads processors(cluster.loop());
  for (uint64_t number = 0; const std::string& name : cluster.names(Role::processor)) {
    processors.spawn([&, name, seed = ++number] {
      cluster.on(name, [&](Client& client) {
        Client patient{client.session, client.login, 5min};
        saved.push_back(save(patient, seed, size));
      });
    });
  }
  meanwhile();
  processors.join();
  const int64_t received = cluster.world().total("kernel_bytes_received_total") - before;
  cluster.world().network() = {};
  for (const Saved& one : saved) EXPECT_TRUE(reads_as(cluster.client(), one.file, one.data));
  const double cost = static_cast<double>(received) / static_cast<double>(2 * size * saved.size());
  fmt::print("{:.2f} bytes for each\n", cost);
  return cost;
}

TEST(CrowdedSaves, WaitForTheirTurnsAndAreNotSentElsewhereToo) {
  for (const uint64_t seed : seeds(1)) {
    SimCluster cluster(seed, {.servers = kServers, .processors = 40});
    cluster.run([&] { EXPECT_LT(save_together(cluster, kFrameBytes), 1.6); });
  }
}

TEST(CrowdedSaves, LeaveAHolderThatDiesWhileTheyWait) {
  for (const uint64_t seed : seeds(1)) {
    SimCluster cluster(seed, {.servers = kServers, .processors = 20});
    cluster.run([&] {
      save_together(cluster, 2 * kFrameBytes, [&] {
        while (cluster.world().total("kernel_intake_waits_total") < 20) cluster.loop().sleep_for(10ms);
        cluster.kill(cluster.names(Role::server).back());
      });
    });
  }
}

}  // namespace
}  // namespace wick::test
