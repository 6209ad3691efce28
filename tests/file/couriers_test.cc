// Large reads go through further kernels on other loops, and must bear the same faults as the node's own.
#include "client/files/file_cache.h"
#include "client/files/staging.h"
#include "client/locate/map_watch.h"
#include "file/file_testing.h"
#include "platform/sim/loop_set.h"
#include "protocol/locate.wick.h"

namespace wick::test {
namespace {

void allow_couriers(Client& client) {
  client.session.file_cache().couriers.allow(8, sim::loop_sets(client.session.loop()));
}

TEST(Couriers, TakeOnlyTheCallsOfALargeFetchAndReportTheirCounters) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Saved little = save(cluster.client(), 1, 2 * kChunk);
    const Saved large = save(cluster.client(), 2, 40 * kChunk);
    cluster.world().network().loss = 0.02;
    cluster.on("w0", [&](Client& client) {
      Loop& loop = client.session.loop();
      allow_couriers(client);
      EXPECT_TRUE(reads_as(client, little.file, little.data));
      EXPECT_EQ(loop.counter("file_courier_calls_total"), 0);
      EXPECT_TRUE(reads_as(client, large.file, large.data));
      EXPECT_GT(loop.counter("file_courier_calls_total"), 20);
      loop.sleep_for(1s);
      EXPECT_GT(loop.counter("kernel_bytes_received_total"), 42 * kChunk);
    });
  });
}

TEST(Couriers, FollowHoldersThatDieOrMoveDuringARead) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 5});
    cluster.run([&] {
      const Saved saved = save(cluster.client(), 1, 80 * kChunk);
      const std::vector<std::string> holders = holders_of(cluster, saved.file);
      cluster.world().network().loss = 0.02;
      Fresh cold(cluster);
      allow_couriers(cold.client());
      std::string seen;
      EXPECT_OK(cold.files().stream(saved.file, 0, UINT64_MAX, [&](const Bytes& part) -> Result<void> {
        seen += part.view();
        if (seen.size() != 2 * kChunk) return {};
        cluster.kill(holders[0]);
        cluster.move(holders[1]);
        return {};
      }));
      EXPECT_TRUE(seen == saved.data);
    });
  }
}

TEST(Couriers, TakeALongUploadThroughItsHoldersDeath) {
  for (const uint64_t seed : seeds(2)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 5});
    cluster.run([&] {
      cluster.world().network().loss = 0.02;
      const std::string data = random_bytes(seed, (files::kChunksBeforeALongStream + 60) * kChunk + 7);
      Fresh writer(cluster);
      allow_couriers(writer.client());
      const std::unique_ptr<Draft> draft = writer.files().draft();
      const size_t most = data.size() - 20 * kChunk;
      ASSERT_OK(draft->write(0, std::string_view(data).substr(0, most)));
      const std::vector<std::string> servers = cluster.names(Role::server);
      cluster.kill(std::ranges::max(servers, {},
                                    [&](const std::string& name) { return volume_bytes(cluster, name); }));
      ASSERT_OK(draft->write(most, std::string_view(data).substr(most)));
      EXPECT_TRUE(has_two_good_copies(cluster, {must(writer.files().commit(must(draft->upload()))), data}));
      EXPECT_GT(cluster.loop().counter("file_courier_calls_total"), 100);
    });
  }
}

TEST(Couriers, ServeACrowdAndEndWithTheirNodeWhileCallsAreInProgress) {
  SimCluster cluster(2, {.workstations = 12});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 << 20);
    cluster.world().network().loss = 0.02;
    Threads readers(cluster.loop());
    for (const std::string& name : cluster.names(Role::workstation)) {
      readers.spawn([&, name] {
        const bool finished = cluster.on(name, [&](Client& client) {
          allow_couriers(client);
          EXPECT_TRUE(reads_as(client, saved.file, saved.data));
        });
        EXPECT_EQ(finished, name != "w3");
      });
    }
    cluster.loop().sleep_for(5ms);
    cluster.kill("w3");
    readers.join();
    EXPECT_LT(cluster.world().total("file_bytes_served_total"), 5 * saved.data.size());
    EXPECT_GT(cluster.world().total("file_peer_bytes_sent_total"), 6 * saved.data.size());
  });
}

TEST(Couriers, AreToldOfAMoveThatTheirNodeHasHeardOf) {
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh user(cluster);
    allow_couriers(user.client());
    Session& session = user.client().session;
    Kernel& courier = session.file_cache().couriers.kernel_for(0, kChunk, SIZE_MAX);
    const auto map = must(session.locator().map(kNever));
    const Port port = port_of(*std::ranges::find(map->servers(), "s1", &proto::ServerRecord::name));
    // That is too little time in which to find the old address silent.
    const auto ask = [&] {
      return proto::FinderStub(courier).get_map({port}, {}, {cluster.loop().now() + 50ms});
    };
    ASSERT_OK(ask());
    cluster.move("s1");
    cluster.loop().sleep_for(5s);
    EXPECT_OK(ask());
  });
}

}  // namespace
}  // namespace wick::test
