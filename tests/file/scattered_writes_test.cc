// Short writes in random places of a large file.
#include "file/file_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr size_t kPage = 4096;

// The cluster's bytes at the close, and once it has settled, for each byte of the file.
std::pair<double, double> space_after(size_t size, int writes) {
  std::pair<double, double> space;
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh writer(cluster, {.draft_bytes = 4 << 20});
    std::string data(size, '\0');
    const auto draft = writer.files().draft();
    must(draft->truncate(size));
    Random random(1);
    for (int write = 0; write < writes; ++write) {
      const size_t offset = random.below(size / kPage) * kPage;
      must(draft->write(offset,
                        data.replace(offset, kPage, random_bytes(write, kPage)).substr(offset, kPage)));
    }
    const Saved saved{must(writer.files().commit(must(draft->upload()))), data};
    space.first = static_cast<double>(volume_bytes(cluster)) / static_cast<double>(size);
    cluster.loop().sleep_for(1min);
    space.second = static_cast<double>(volume_bytes(cluster)) / static_cast<double>(size);
    EXPECT_TRUE(has_two_good_copies(cluster, saved));
  });
  return space;
}

TEST(ScatteredWrites, StoreEachChunkOnceWhileTheyFitInMemory) {
  EXPECT_LT(space_after(32 << 20, 400).first, 2.2);
}

TEST(ScatteredWrites, ThatFillAFileSendEachChunkOnceAndBeforeTheClose) {
  constexpr size_t kBucket = 48 << 10;
  constexpr size_t kBuckets = 128;
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh writer(cluster);
    const std::string data = random_bytes(1, kBuckets * kBucket);
    const auto draft = writer.files().draft();
    for (size_t count = 0; count < kBuckets; ++count) {
      const size_t offset = count * 37 % kBuckets * kBucket;
      must(draft->write(offset, data.substr(offset, kBucket)));
      cluster.loop().sleep_for(20ms);
    }
    EXPECT_GT(cluster.world().total("file_bytes_received_total"), data.size() * 3 / 2);
    const File file = must(writer.files().commit(must(draft->upload())));
    EXPECT_LT(cluster.world().total("file_bytes_received_total"), data.size() * 5 / 2);
    EXPECT_TRUE(has_two_good_copies(cluster, {file, data}));
  });
}

// The holders soon erase the chunks that a sealed upload does not list.
TEST(ScatteredWrites, SurviveAnUploadThatIsNotCommitted) {
  for (const Duration pause : {0s, 1s}) {
    for (const size_t patched : {1, 12}) {
      SimCluster cluster(1);
      cluster.run([&] {
        Fresh writer(cluster, {.file_cache_bytes = kChunk});
        std::string data = random_bytes(1, 32 * kChunk);
        const auto draft = writer.files().draft();
        must(draft->write(0, data));
        cluster.loop().sleep_for(pause);
        for (size_t offset = data.size() - patched * kChunk; offset < data.size(); offset += kChunk) {
          data.replace(offset, 4, "head");
          must(draft->write(offset, "head"));
        }
        must(draft->upload());
        cluster.loop().sleep_for(20s);
        EXPECT_TRUE(has_two_good_copies(cluster, {must(writer.files().commit(must(draft->upload()))), data}));
      });
    }
  }
}

TEST(ScatteredWrites, LeaveOnlyTheFilesCopiesOnceItIsClosed) {
  EXPECT_LT(space_after(16 << 20, 3000).second, 4);
}

TEST(ScatteredWrites, AgreeWithAStringThroughTruncationsUploadsAndSaves) {
  for (const uint64_t seed : seeds(3)) {
    SimCluster cluster(seed);
    cluster.run([&] {
      Fresh writer(cluster, {.draft_bytes = 4 << 20});
      Saved saved = save(writer.client(), seed, 20 * kChunk);
      std::string& data = saved.data;
      const auto draft = writer.files().draft(&saved.file);
      Random random(seed);
      for (int step = 0; step < 1500; ++step) {
        const size_t offset = random.below(data.size());
        if (random.chance(0.02)) {
          data.resize(17 * kChunk + random.below(6 * kChunk));
          must(draft->truncate(data.size()));
        } else if (random.chance(0.01)) {
          saved.file = must(writer.files().commit(must(draft->upload())));
          if (random.chance(0.5)) draft->saved_as(saved.file);
          ASSERT_TRUE(reads_as(writer.client(), saved.file, data));
        } else if (random.chance(0.2)) {
          ASSERT_TRUE(must(draft->read(offset, 100'000)).view() == data.substr(offset, 100'000));
        } else {
          const std::string part =
              random_bytes(step, 1 + random.below(random.chance(0.1) ? 2 * kChunk : 2 * kPage));
          data.replace(offset, part.size(), part);
          must(draft->write(offset, part));
        }
      }
      saved.file = must(writer.files().commit(must(draft->upload())));
      EXPECT_TRUE(has_two_good_copies(cluster, saved));
    });
  }
}

}  // namespace
}  // namespace wick::test
