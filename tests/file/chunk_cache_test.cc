// What a node's cache gives back, and what it keeps when it is full.
#include "file/file_testing.h"

namespace wick::test {
namespace {

constexpr uint64_t kRoom = 1024;  // In chunks.

class ChunkCache : public testing::Test {
 protected:
  // Reads a file through, and gives the share that was cached.
  double pass(uint64_t object, uint64_t chunks) {
    double hits = 0;
    for (uint64_t index = 0; index < chunks; ++index) {
      const files::ChunkKey key{object, chunks * kChunk, {}, {0, index}};
      if (cache_.has_or_expects(key)) {
        ++hits;
      } else {
        cache_.put(key, chunk_);
      }
      for (const size_t offset : {size_t{0}, kChunk / 2})
        EXPECT_TRUE(cache_.find_part(key, offset, kChunk / 2));
    }
    return hits / static_cast<double>(chunks);
  }

  SimCluster cluster_{1};
  files::ChunkCache cache_{cluster_.loop(), kRoom* kChunk};
  Bytes chunk_{random_bytes(1, kChunk)};
};

TEST_F(ChunkCache, KeepsNearlyItsSizeInBytes) {
  pass(1, 950);
  EXPECT_EQ(pass(1, 950), 1);
}

TEST_F(ChunkCache, ALoopOverALittleTooMuchMostlyHits) {
  pass(1, 1200);
  for (int round = 0; round < 8; ++round) EXPECT_GT(pass(1, 1200), 0.5);
}

TEST_F(ChunkCache, AScanSparesWhatHasBeenReadTwice) {
  for (int round = 0; round < 2; ++round) pass(1, 400);
  for (uint64_t object = 2; object < 1000; ++object) pass(object, 10);
  EXPECT_GT(pass(1, 400), 0.95);
}

TEST_F(ChunkCache, AHugeFileSparesEvenWhatHasBeenReadOnce) {
  pass(1, 400);
  pass(2, 10 * kRoom);
  EXPECT_GT(pass(1, 400), 0.95);
}

TEST_F(ChunkCache, NewWorkTakesThePlaceOfOld) {
  for (int round = 0; round < 3; ++round) pass(1, 950);
  for (int round = 0; round < 6; ++round) pass(2, 700);
  EXPECT_GT(pass(2, 700), 0.9);
}

TEST_F(ChunkCache, TilesThatHaveGoneOutOfViewGoFirst) {
  constexpr size_t kTile = kChunk / 2;
  int misses = 0;
  for (uint64_t first = 0; first < 4000; first += 200) {
    for (uint64_t index = first; index < first + 1000; ++index) {
      const files::ChunkKey key{1, 10'000 * kChunk, {}, {0, index}};
      if (cache_.held(key) == 0) {
        ++misses;
        cache_.put_part(key, 0, chunk_.slice(0, kTile));
      }
      for (int reader = 0; reader < 2; ++reader) EXPECT_TRUE(cache_.find_part(key, 0, kTile));
    }
  }
  EXPECT_LT(misses, 4800 + 50);
}

TEST_F(ChunkCache, GivesAPartOnlyIfItHasEveryByte) {
  using files::kLeafSize;
  Loop& loop = cluster_.loop();
  for (uint64_t object = 1; object < 50; ++object) {
    const size_t size = 1 + loop.random_below(kChunk);
    const files::ChunkKey key{object, size, {}, {}};
    const Bytes whole = chunk_.slice(0, size);
    std::string has(size, 'n');
    for (int step = 0; step < 40; ++step) {
      const size_t begin = loop.random_below(size) / kLeafSize * kLeafSize;
      const Bytes piece = whole.slice(begin, (1 + loop.random_below(8)) * kLeafSize);
      cache_.put_part(key, begin, piece);
      has.replace(begin, piece.size(), piece.size(), 'y');
      const size_t offset = loop.random_below(size);
      const size_t length = 1 + loop.random_below(size - offset);
      const auto found = cache_.find_part(key, offset, length);
      ASSERT_EQ(found.has_value(), !has.substr(offset, length).contains('n'));
      ASSERT_TRUE(!found || found->view() == whole.view().substr(offset, length));
    }
  }
  cache_.set_capacity(0);
  EXPECT_EQ(cache_.used(), 0);
}

}  // namespace
}  // namespace wick::test
