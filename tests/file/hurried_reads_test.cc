// A job's first reads come straight from holders that have bytes to spare.
#include "client/files/file_cache.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

void read_in_a_hurry(SimCluster& cluster, const std::string& reader, const Saved& saved) {
  cluster.on(reader, [&](Client& client) {
    client.session.file_cache().fetcher.pool()->hurry();
    EXPECT_TRUE(reads_as(client, saved.file, saved.data));
  });
}

class HurriedReads : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, HurriedReads, testing::ValuesIn(seeds(1)));

TEST_P(HurriedReads, AskNoPeerUntilTheyGrowLong) {
  SimCluster cluster(GetParam(), {.workstations = 2});
  cluster.run([&] {
    cluster.on("w1", [](Client& client) { client.session.file_cache().fetcher.pool()->hurry(); });
    for (int count = 1; count <= 4; ++count) {
      const Saved saved = save(cluster.client(), count, 4 << 20);
      for (const char* reader : {"w0", "w1"})
        cluster.on(reader, [&](Client& client) { EXPECT_TRUE(reads_as(client, saved.file, saved.data)); });
      EXPECT_EQ(cluster.world().total("file_referrals_total") > 0, count == 4);
    }
  });
}

TEST_P(HurriedReads, OfALargeFileComeFromPeers) {
  SimCluster cluster(GetParam(), {.workstations = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 << 20);
    for (const char* reader : {"w0", "w1"}) read_in_a_hurry(cluster, reader, saved);
    EXPECT_GT(cluster.world().total("file_peer_bytes_sent_total"), 4 << 20);
  });
}

TEST_P(HurriedReads, EndOnceTheJobIsNoLongerShort) {
  SimCluster cluster(GetParam(), {.workstations = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 4 * kChunk);
    read_in_a_hurry(cluster, "w0", saved);
    cluster.on("w1", [&](Client& client) {
      client.session.file_cache().fetcher.pool()->hurry();
      client.session.loop().sleep_for(2s);
      EXPECT_TRUE(reads_as(client, saved.file, saved.data));
    });
    EXPECT_GT(cluster.world().total("file_peer_bytes_sent_total"), 2 * kChunk);
  });
}

TEST_P(HurriedReads, OfACrowdCostFewCopiesEvenIfTheHoldersAreIdle) {
  SimCluster cluster(GetParam(), {.workstations = 16});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 4 * kChunk);
    Threads readers(cluster.loop());
    for (const std::string& name : cluster.names(Role::workstation))
      readers.spawn([&, name] { read_in_a_hurry(cluster, name, saved); });
    readers.join();
    EXPECT_LT(cluster.world().total("file_bytes_served_total"), 6 * saved.data.size());
  });
}

TEST_P(HurriedReads, AloneTakePrefetchedSmallFilesFromTheHolders) {
  SimCluster cluster(GetParam(), {.workstations = 3});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 100 << 10);
    for (const std::string reader : {"w0", "w1", "w2"}) {
      cluster.on(reader, [&](Client& client) {
        if (reader == "w1") client.session.file_cache().fetcher.pool()->hurry();
        Files(client).prefetch({&saved.file, 1});
        client.session.loop().sleep_for(500ms);
        EXPECT_TRUE(reads_as(client, saved.file, saved.data));
      });
      EXPECT_EQ(cluster.world().total("file_peer_bytes_sent_total") > 0, reader == "w2");
    }
  });
}

TEST_P(HurriedReads, OfACrowdAreMostlyReferred) {
  SimCluster cluster(GetParam(), {.workstations = 32});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 31 * kChunk);
    Threads readers(cluster.loop());
    for (const std::string& name : cluster.names(Role::workstation))
      readers.spawn([&, name] { read_in_a_hurry(cluster, name, saved); });
    readers.join();
    EXPECT_LT(cluster.world().total("file_bytes_served_total"), 16 * saved.data.size());
  });
}

}  // namespace
}  // namespace wick::test
