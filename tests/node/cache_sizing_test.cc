#include "node/memory/cache_sizing.h"

#include <fstream>

#include "support/sim_cluster.h"

namespace wick::test {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kGiB = 1 << 30;

TEST(CacheSizing, NodesThatShareAMachineShareItsMemory) {
  EXPECT_EQ(usual_cache_ceiling(256 * kGiB, 1), 64 * kGiB);
  EXPECT_EQ(usual_cache_ceiling(256 * kGiB, 16), 4 * kGiB);
  EXPECT_EQ(usual_cache_ceiling(256 * kGiB, 1012), 256 * kMiB);
}

TEST(CacheSizing, TheTightestCgroupAboveTheNodeCounts) {
  const auto root = std::filesystem::path(testing::TempDir()) / ("cache-sizing-" + std::to_string(getpid()));
  const Finally tidy([&] { std::filesystem::remove_all(root); });
  const auto write = [&](const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  write("proc/meminfo", "MemTotal:       9000 kB\nMemFree:   10 kB\nMemAvailable:   7000 kB\n");
  write("proc/self/cgroup", "3:cpu:/other\n0::/wick.service/node\n");
  write("cgroup/wick.service/node/memory.max", "max\n");
  EXPECT_EQ(read_memory_supply(root / "proc", root / "cgroup").total, 9000 << 10);
  EXPECT_EQ(read_memory_supply(root / "proc", root / "cgroup").available, 7000 << 10);
  write("cgroup/wick.service/memory.max", "5000\n");
  write("cgroup/wick.service/memory.current", "4900\n");
  write("cgroup/wick.service/memory.stat", "anon 1900\ninactive_file 1000\nactive_file 2000\n");
  EXPECT_EQ(read_memory_supply(root / "proc", root / "cgroup").total, 5000);
  EXPECT_EQ(read_memory_supply(root / "proc", root / "cgroup").available, 3100);
}

TEST(CacheSizing, TheCacheGrowsIntoFreeMemoryAndGivesWayToJobs) {
  SimCluster cluster(1);
  cluster.run([&] {
    Loop& loop = cluster.loop();
    files::ChunkCache cache(loop, 256 * kMiB);
    uint64_t jobs = 0;
    int releases = 0;
    Threads sizing(loop);
    sizing.spawn([&] {
      const auto measure = [&] {
        return MemorySupply{8 * kGiB, 8 * kGiB - std::min(8 * kGiB, jobs + cache.used())};
      };
      keep_cache_sized(loop, cache, 2 * kGiB, measure, [&] { ++releases; });
    });
    const Bytes chunk(std::string(files::kChunkSize, 'x'));
    uint64_t next = 0;
    const auto megabytes_after_reading = [&] {
      for (int count = 0; count < 10'000; ++count, loop.sleep_for(1ms)) cache.put({++next, 0, {}, {}}, chunk);
      return static_cast<double>(cache.used()) / kMiB;
    };
    EXPECT_NEAR(megabytes_after_reading(), 2048, 1);
    EXPECT_EQ(releases, 0);
    jobs = 6 * kGiB;
    loop.sleep_for(200ms);
    EXPECT_LE(cache.used(), kGiB);
    EXPECT_GT(releases, 0);
    EXPECT_NEAR(megabytes_after_reading(), 1024, 1);
    jobs = 8 * kGiB;
    EXPECT_NEAR(megabytes_after_reading(), 16, 1);
    jobs = 0;
    EXPECT_NEAR(megabytes_after_reading(), 2048, 1);
  });
}

}  // namespace
}  // namespace wick::test
