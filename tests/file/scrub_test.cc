// The scrub after a start shares its server with readers.
#include "file/disk_rack.h"

namespace wick::test {
namespace {

// How long the servers take to check their copies after a start, while so many readers keep asking for tiles.
Duration time_to_check(size_t readers) {
  Duration time{};
  Racked all(1, 3, 1);
  all.cluster.run([&] {
    all.saved.push_back(save(all.cluster.client(), 1, 200 * kChunk));
    ASSERT_TRUE(gets_third_copies(all.cluster));
    all.restart(false);
    Loop& loop = all.cluster.loop();
    Fresh reader(all.cluster, {.file_cache_bytes = kChunk});
    must(reader.files().read(all.saved[0].file, 0, 1));
    all.cluster.kill("s0");
    Threads reading(loop);
    for (size_t count = 0; count < readers; ++count) {
      reading.spawn([&] {
        while (true) EXPECT_OK(reader.files().read(all.saved[0].file, loop.random_below(200) * kChunk + 1, 9));
      });
    }
    loop.sleep_for(2s);
    const int64_t before = all.count("file_scrubs_total");
    all.cluster.start("s0");
    const Instant started = loop.now();
    while (all.count("file_scrubs_total") == before) loop.sleep_for(10ms);
    time = loop.now() - started;
  });
  return time;
}

TEST(Scrub, TheOneAfterAStartGivesWayToReadsButEnds) {
  const Duration idle = time_to_check(0);
  const Duration busy = time_to_check(4);
  EXPECT_GT(busy, idle + 100ms);
  EXPECT_LT(busy, 5 * idle);
}

}  // namespace
}  // namespace wick::test
