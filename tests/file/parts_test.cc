// Scattered reads bring only their own bytes, and every one of those is verified.
#include <random>

#include "client/files/file_cache.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kTile = 64 << 10;

testing::AssertionResult reads_part(Fresh& reader, const Saved& saved, size_t offset, size_t size) {
  const Result<Bytes> bytes = reader.files().read(saved.file, offset, size);
  if (!bytes) return testing::AssertionFailure() << bytes.error().message;
  if (bytes->view() == std::string_view(saved.data).substr(offset, size)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << size << " wrong bytes at " << offset;
}

int64_t served_once_quiet(SimCluster& cluster) {
  cluster.loop().sleep_for(1s);
  return cluster.world().total("file_bytes_served_total");
}

TEST(Parts, ATileBringsOnlyItsLeavesAndOnlyOnce) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 40 * kChunk);
    Fresh cold(cluster);
    for (int pass = 0; pass < 2; ++pass) {
      for (const size_t offset : {30 * kChunk + 5, 7 * kChunk - 9, 19 * kChunk + 70'000})
        EXPECT_TRUE(reads_part(cold, saved, offset, kTile));
      EXPECT_EQ(served_once_quiet(cluster), 3 * (kTile + files::kLeafSize) + 40 * sizeof(files::Hash));
    }
    Fresh other(cluster);
    EXPECT_TRUE(reads_part(other, saved, 30 * kChunk + 2 * kTile, kTile));
    EXPECT_EQ(cluster.world().total("file_chunks_vouched_total"), 0);
  });
}

TEST(Parts, OverlappingReadersGetTheRightBytesThroughASmallCacheWhileAHolderDies) {
  for (const uint64_t seed : seeds(3)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed);
    cluster.run([&] {
      const Saved saved = save(cluster.client(), seed, 9 * kChunk + 5000 * seed);
      const std::string holder = holders_of(cluster, saved.file).front();
      cluster.world().network().loss = 0.02;
      Fresh cold(cluster, {.file_cache_bytes = 4 * kChunk});
      std::mt19937_64 dice(seed);
      must(parallel_for(cluster.loop(), 200, 8, [&](size_t count) -> Result<void> {
        if (count == 100) cluster.kill(holder);
        const size_t offset = dice() % saved.data.size();
        EXPECT_TRUE(reads_part(cold, saved, offset, 1 + dice() % (count % 8 == 0 ? 2 * kChunk : kTile)));
        return {};
      }));
    });
  }
}

// A holder that has vouched for a chunk does not verify it again, so then only the reader can notice.
void check_damage(bool was_vouched_for, size_t damaged_holders) {
  SimCluster cluster(2);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 * kChunk);
    ASSERT_TRUE(gets_third_copies(cluster));
    for (size_t chunk = 0; chunk < 8 && was_vouched_for; ++chunk)
      EXPECT_OK(Fresh(cluster).files().read(saved.file, chunk * kChunk + kTile, 1));
    std::vector<std::string> holders;
    const auto file = must(files::OpenFile::from(must(Files(cluster.client()).open(saved.file.capability))));
    for (const ServerId place : file.content.places) holders.push_back("s" + std::to_string(place - 1));
    for (size_t count = 0; count < damaged_holders; ++count)
      cluster.machine(holders[count]).flip_disk_bits("volumes", 400);
    int refusals = 0;
    for (size_t offset = kTile; offset < saved.data.size(); offset += kChunk) {
      const Result<Bytes> bytes = Fresh(cluster).files().read(saved.file, offset, kTile);
      EXPECT_TRUE(!bytes || bytes->view() == saved.data.substr(offset, kTile));
      refusals += bytes ? 0 : 1;
    }
    EXPECT_EQ(refusals > 0, damaged_holders == holders.size());
    EXPECT_TRUE(!was_vouched_for || cluster.world().total("file_bad_chunks_received_total") > 0);
  });
}

TEST(Parts, AHolderVouchesForNoDamagedChunk) {
  for (const size_t holders : {1, 3}) check_damage(/*was_vouched_for=*/false, holders);
}

TEST(Parts, AReaderNoticesDamageThatCameLater) {
  for (const size_t holders : {1, 3}) check_damage(/*was_vouched_for=*/true, holders);
}

TEST(Parts, NoPartIsGivenForAForgedCapabilityWhateverIsCached) {
  SimCluster cluster(3);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 16 * kChunk);
    Fresh reader(cluster);
    EXPECT_TRUE(reads_part(reader, saved, kChunk + kTile, kTile));
    File forged = saved.file;
    forged.capability = saved.file.capability.restricted(kRead).value();
    forged.capability.rights = saved.file.capability.rights;
    for (size_t offset = kChunk; offset < 2 * kChunk; offset += kTile / 2)
      EXPECT_CODE(reader.files().read(forged, offset, kTile), Code::bad_capability);
  });
}

TEST(Parts, AStreamIsFetchedAheadWhereverItStarts) {
  SimCluster cluster(4);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 64 * kChunk);
    cluster.world().network().delay = 5ms;
    for (const size_t start : {size_t{0}, 3 * kChunk + kTile}) {
      const auto time_in_reads_of = [&](size_t size) {
        Fresh cold(cluster);
        const Instant began = cluster.loop().now();
        for (size_t offset = start; offset < saved.data.size(); offset += size)
          EXPECT_TRUE(reads_part(cold, saved, offset, size));
        return cluster.loop().now() - began;
      };
      const Duration at_once = time_in_reads_of(saved.data.size());
      // A round trip for each read would add about 250.
      EXPECT_LT(time_in_reads_of(kTile), at_once + 40 * 10ms);
    }
  });
}

TEST(Parts, TheFirstTileOfATextureBeginsNoStream) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 40 * kChunk);
    Fresh reader(cluster);
    for (const size_t chunk : {30, 10, 20, 35}) must(reader.files().read(saved.file, chunk * kChunk, kTile));
    must(reader.files().read(saved.file, 0, kChunk));
    cluster.loop().sleep_for(1s);
    EXPECT_LT(cluster.world().total("file_bytes_served_total"), 3 * kChunk);
  });
}

TEST(Parts, SmallReadsAllOverAFileBringTheRestOfIt) {
  SimCluster cluster(5);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 16 * kChunk);
    Fresh cold(cluster);
    for (size_t page = 1016; page > 0; page -= 8) EXPECT_TRUE(reads_part(cold, saved, page * 4096, 4096));
    EXPECT_EQ(served_once_quiet(cluster), saved.data.size() + 16 * sizeof(files::Hash));
  });
}

}  // namespace
}  // namespace wick::test
