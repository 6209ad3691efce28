// Nodes get from each other whatever one of them has read.
#include "client/files/file_cache.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kSize = 8 << 20;

// Returns how many copies the servers sent.
double read_together(SimCluster& cluster, const Saved& saved, const std::vector<std::string>& readers) {
  const int64_t before = cluster.world().total("file_bytes_served_total");
  must(parallel_for(cluster.loop(), readers.size(), readers.size(), [&](size_t index) -> Result<void> {
    cluster.on(readers[index],
               [&](Client& client) { EXPECT_TRUE(reads_as(client, saved.file, saved.data)); });
    return {};
  }));
  return static_cast<double>(cluster.world().total("file_bytes_served_total") - before) /
         static_cast<double>(saved.data.size());
}

TEST(Peers, TheServersSendFewCopiesToACrowd) {
  SimCluster cluster(1, {.workstations = 24});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kSize);
    cluster.world().network().loss = 0.02;
    EXPECT_LT(read_together(cluster, saved, cluster.names(Role::workstation)), 4);
  });
}

TEST(Peers, DeadAndLyingPeersCostOnlyTime) {
  SimCluster cluster(2, {.workstations = 12});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kSize);
    std::vector<std::string> readers = cluster.names(Role::workstation);
    read_together(cluster, saved, {"w0", "w1"});
    cluster.kill("w0");
    cluster.on("w1", [&](Client& client) {
      const files::OpenFile file = must(files::OpenFile::from(saved.file));
      for (uint64_t index = 0; index < file.shape().count(0); ++index) {
        client.session.file_cache().chunks.put(file.key({0, index}), Bytes(random_bytes(index, kChunk)));
      }
    });
    std::erase_if(readers, [](const std::string& name) { return name == "w0" || name == "w1"; });
    EXPECT_LT(read_together(cluster, saved, readers), 6);
    EXPECT_GT(cluster.world().total("file_bad_chunks_received_total"), 0);
  });
}

// With a round trip of 1 ms, and from the simulator's clock.
Duration time_to_read(SimCluster& cluster, const Saved& saved, const std::string& reader) {
  cluster.world().network().delay = 500us;
  const Instant started = cluster.loop().now();
  read_together(cluster, saved, {reader});
  return cluster.loop().now() - started;
}

class PeersOnAnySeed : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, PeersOnAnySeed, testing::ValuesIn(seeds(2)));

TEST_P(PeersOnAnySeed, TheServersSendAboutOneCopyWheneverTheReadersStart) {
  SimCluster cluster(GetParam(), {.workstations = 8});
  cluster.run([&] {
    cluster.world().network().delay = 500us;
    for (const Duration gap : {Duration(5ms), Duration(10s)}) {
      const Saved saved = save(cluster.client(), 1, 3 * kChunk + 5);
      Threads readers(cluster.loop());
      const int64_t before = cluster.world().total("file_bytes_served_total");
      for (const std::string& name : cluster.names(Role::workstation)) {
        readers.spawn([&, name] { read_together(cluster, saved, {name}); });
        cluster.loop().sleep_for(gap);
      }
      readers.join();
      EXPECT_LE(cluster.world().total("file_bytes_served_total") - before, 2 * saved.data.size());
    }
  });
}

TEST_P(PeersOnAnySeed, AFewReadersWhoOverlapAtAColdHolderLoseOnlyAFewRoundTrips) {
  const auto slowest_of = [&](int count) {
    SimCluster cluster(GetParam(), {.workstations = 5});
    Duration slowest{};
    cluster.run([&] {
      const Saved saved = save(cluster.client(), 1, kSize);
      Threads readers(cluster.loop());
      for (int number = 0; number < count; ++number, cluster.loop().sleep_for(1ms)) {
        readers.spawn([&, number] {
          const Duration took = time_to_read(cluster, saved, "w" + std::to_string(number));
          slowest = std::max(slowest, took);
        });
      }
      readers.join();
    });
    return slowest;
  };
  EXPECT_LT((slowest_of(5) - slowest_of(1)) / 1ms, 20);
}

TEST_P(PeersOnAnySeed, ATileFromAPeerTakesOneRoundTrip) {
  // The holders are told within 100 ms, so a reader who starts sooner gets the last few tiles from them.
  for (const auto& [gap, holders_part] : {std::pair(0ms, 10), {110ms, 20}}) {
    SimCluster cluster(GetParam(), {.workstations = 2});
    cluster.run([&] {
      const Saved saved = save(cluster.client(), 1, 2 * kSize);
      cluster.world().network().delay = 5ms;
      const auto time_for_tiles = [&](const std::string& reader) {
        const Instant started = cluster.loop().now();
        cluster.on(reader, [&](Client& client) {
          for (size_t tile = 1; tile < 100; ++tile) {
            const size_t offset = tile * 37 % 100 * 160'000;
            EXPECT_TRUE(must(Files(client).read(saved.file, offset, 9000)).view() ==
                        saved.data.substr(offset, 9000));
          }
        });
        return (cluster.loop().now() - started) / 10ms;
      };
      const int64_t from_holders = time_for_tiles("w0");
      cluster.loop().sleep_for(gap);
      const int64_t served = cluster.world().total("file_bytes_served_total");
      EXPECT_LT(time_for_tiles("w1"), from_holders + 10);
      EXPECT_LT(cluster.world().total("file_bytes_served_total") - served, served / holders_part);
    });
  }
}

TEST_P(PeersOnAnySeed, ThePoolKeepsAFileThatFitsNoSingleCache) {
  SimCluster cluster(GetParam(), {.workstations = 12});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 2 * kSize);
    double copies = 0;
    for (const std::string& reader : cluster.names(Role::workstation)) {
      cluster.on(reader, [&](Client& client) { client.session.file_cache().chunks.set_capacity(kSize); });
      copies += read_together(cluster, saved, {reader});
    }
    EXPECT_LT(copies, 3);
  });
}

TEST_P(PeersOnAnySeed, SilentPeersAreNotWaitedOutInTurn) {
  const auto time_past = [&](const std::vector<std::string>& silent) {
    SimCluster cluster(GetParam(), {.workstations = 4});
    Duration took{};
    cluster.run([&] {
      const Saved saved = save(cluster.client(), 1, 2 * kChunk);
      read_together(cluster, saved, silent);
      for (const std::string& peer : silent) cluster.machine(peer).pause();
      cluster.loop().sleep_for(5s);
      took = time_to_read(cluster, saved, "w3");
    });
    return took;
  };
  EXPECT_LT(time_past({"w0", "w1", "w2"}), 2 * time_past({"w0"}));
}

TEST(Peers, SilentPeersAndHoldersCostAFewRoundTrips) {
  SimCluster cluster(5, {.servers = 5, .workstations = 8});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kSize);
    const Duration usual = time_to_read(cluster, saved, "w0");
    read_together(cluster, saved, {"w1", "w2", "w3", "w6", "w7"});
    for (const char* peer : {"w0", "w1", "w6"}) cluster.kill(peer);
    for (const char* peer : {"w2", "w3", "w7"}) cluster.machine(peer).pause();
    EXPECT_LT(time_to_read(cluster, saved, "w4"), usual + 80ms);
    EXPECT_GT(cluster.world().total("file_peer_misses_total"), 0);

    cluster.loop().sleep_for(5s);
    // A verdict must not depend on the server that is about to stop.
    const std::vector<std::string> holders = holders_of(cluster, saved.file);
    const std::string leader = cluster.leader(group_of(saved.file.capability.object));
    cluster.machine(holders[0] == leader ? holders[1] : holders[0]).pause();
    EXPECT_LT(time_to_read(cluster, saved, "w5"), usual + 30ms);
  });
}

TEST(Peers, AnEmptiedOrLyingPeerIsNotNamedAgain) {
  SimCluster cluster(6, {.workstations = 3});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kSize);
    read_together(cluster, saved, {"w0"});
    cluster.on("w0", [&](Client& client) {
      const files::OpenFile file = must(files::OpenFile::from(saved.file));
      client.session.file_cache().chunks.take(file.key({0, 5}));
      client.session.file_cache().chunks.put(file.key({0, 15}), Bytes(random_bytes(2, kChunk)));
    });
    for (const char* reader : {"w1", "w2"}) {
      cluster.on(reader, [&](Client& client) {
        for (const size_t offset : {5 * kChunk + 5000, 15 * kChunk + 5000})
          EXPECT_EQ(must(Files(client).read(saved.file, offset, 9)).view(), saved.data.substr(offset, 9));
      });
      EXPECT_EQ(cluster.world().total("file_peer_misses_total"), 2);
      EXPECT_EQ(cluster.world().total("file_bad_chunks_received_total"), 1);
    }
  });
}

TEST(Peers, APeerServesNothingOnceTheFileIsRevoked) {
  SimCluster cluster(3, {.workstations = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kSize);
    const files::OpenFile file = must(files::OpenFile::from(saved.file));
    files::ChunkCache chunks(cluster.loop(), kSize);
    files::Peers peer(cluster.client().session, chunks);
    chunks.put(file.key({0, 0}), Bytes(saved.data.substr(0, kChunk)));
    proto::PeerRequest request;
    const auto fetch = [&](const std::string& name) {
      Result<proto::PeerReply> result;
      request.set_name(name);
      cluster.on("w0", [&](Client& client) {
        client.session.kernel().hint(peer.port(), cluster.client().session.kernel().address());
        result =
            proto::PeerCacheStub(client.session.kernel()).fetch({peer.port()}, request, {client.deadline()});
      });
      return result;
    };
    const std::string name = *peer.share(file);
    EXPECT_OK(fetch(name));
    EXPECT_CODE(fetch(std::string(view_of(file.content.root))), Code::io);
    must(object::revoke(cluster.client().session.kernel(), saved.file.capability,
                        cluster.client().deadline()));
    EXPECT_CODE(fetch(name), Code::io);
  });
}

}  // namespace
}  // namespace wick::test
