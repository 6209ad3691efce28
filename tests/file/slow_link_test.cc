// A transfer goes on for as long as it makes progress.

#include "file/file_testing.h"

namespace wick::test {
namespace {

class SlowLink : public testing::TestWithParam<uint64_t> {};

void narrow(SimCluster& cluster) {
  cluster.world().network().link_bytes_per_second = 250'000;
  cluster.world().network().link_queue_bytes = 16'000;
}

TEST_P(SlowLink, ChunksMayWaitLongerThanTheTimeoutBehindEachOther) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    const sim::Network usual = cluster.world().network();
    const std::string data = random_bytes(1, 20 << 20);
    narrow(cluster);
    const Result<File> file = Files(cluster.client()).create(Bytes(data));
    ASSERT_OK(file);
    cluster.world().network() = usual;
    EXPECT_TRUE(has_two_good_copies(cluster, {*file, data}));
  });
}

TEST_P(SlowLink, SoMayTheChunksOfARead) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 20 << 20);
    narrow(cluster);
    EXPECT_TRUE(reads_as(Fresh(cluster).client(), saved.file, saved.data));
  });
}

// As a mount reads. Each chunk has been asked for in advance, by another thread.
TEST_P(SlowLink, SoMayThoseThatWereReadAhead) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 20 << 20);
    narrow(cluster);
    Fresh reader(cluster);
    reader.client().timeout = 5s;
    for (size_t offset = 0; offset < saved.data.size(); offset += kChunk) {
      const Result<Bytes> part = Files(reader.client()).read(saved.file, offset, kChunk);
      ASSERT_OK(part) << offset;
      ASSERT_TRUE(part->view() == saved.data.substr(offset, kChunk));
    }
  });
}

TEST_P(SlowLink, AReadThatStopsMakingProgressTimesOut) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 20 << 20);
    narrow(cluster);
    Fresh reader(cluster);
    Threads reading(cluster.loop());
    reading.spawn([&] { EXPECT_FALSE(Files(reader.client()).read(saved.file, 0, saved.data.size())); });
    ASSERT_FALSE(reading.join(cluster.loop().now() + 40s));
    cluster.partition({"s0", "s1"});
    EXPECT_TRUE(reading.join(cluster.loop().now() + reader.client().timeout + 1s));
  });
}

TEST_P(SlowLink, AReadKeepsToTheDeadlineOfItsWholeOperation) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 20 << 20);
    narrow(cluster);
    Fresh reader(cluster);
    const Client brief = reader.client().briefly();
    EXPECT_FALSE(Files(brief).read(saved.file, 0, saved.data.size()));
    EXPECT_LE(cluster.loop().now(), brief.finish_by + 100ms);
  });
}

TEST_P(SlowLink, AnUploadThatStopsMakingProgressTimesOut) {
  SimCluster cluster(GetParam(), {.servers = 2});
  cluster.run([&] {
    narrow(cluster);
    Threads saving(cluster.loop());
    saving.spawn([&] { EXPECT_FALSE(Files(cluster.client()).create(Bytes(random_bytes(1, 20 << 20)))); });
    ASSERT_FALSE(saving.join(cluster.loop().now() + 10s));
    cluster.partition({"s0", "s1"});
    EXPECT_TRUE(saving.join(cluster.loop().now() + 4 * cluster.client().timeout));
  });
}

TEST_P(SlowLink, RenewingAnUploadSendsNoBytesAgain) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    const std::string data = random_bytes(1, GetParam() % 2 == 0 ? 100'000 : 3 * kChunk / 2);
    const std::unique_ptr<Draft> draft = Files(cluster.client()).draft();
    ASSERT_OK(draft->write(0, data));
    Upload upload = must(draft->upload());
    cluster.loop().sleep_for(1s);
    const int64_t received = cluster.world().total("file_bytes_received_total");
    for (int round = 0; round < 20; ++round) {
      cluster.loop().sleep_for(10s);
      upload.proof = must(upload.renew());
    }
    EXPECT_EQ(cluster.world().total("file_bytes_received_total"), received);
    upload.renew = {};
    EXPECT_TRUE(has_two_good_copies(cluster, {must(Files(cluster.client()).commit(upload)), data}));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowLink, testing::ValuesIn(seeds(2)));

}  // namespace
}  // namespace wick::test
