// The scrub after a start shares its server with readers.
#include "file/disk_rack.h"

namespace wick::test {
namespace {

// How long the servers take to check their copies after a start, while so many readers keep asking for tiles.
Duration time_to_check(size_t readers) {
  Duration time{};
  Racked all(1, 3, 4);
  all.cluster.run([&] {
    const Saved saved = save(all.cluster.client(), 1, 200 * kChunk);
    const std::string holder =
        "s" + std::to_string(must(files::OpenFile::from(saved.file)).content.places[0] - 1);
    ASSERT_TRUE(gets_third_copies(all.cluster));
    Loop& loop = all.cluster.loop();
    all.cluster.kill(holder);
    loop.sleep_for(2s);
    const int64_t before = all.count("file_scrubs_total");
    all.cluster.start(holder);
    const Instant started = loop.now();
    Fresh reader(all.cluster, {.file_cache_bytes = kChunk});
    Threads reading(loop);
    for (size_t count = 0; count < readers; ++count) {
      reading.spawn([&] {
        for (;; loop.sleep_for(1ms))
          EXPECT_OK(reader.files().read(saved.file, (1 + loop.random_below(199)) * kChunk + 1, 9));
      });
    }
    while (all.count("file_scrubs_total") < before + 4) loop.sleep_for(10ms);
    time = loop.now() - started;
  });
  return time;
}

TEST(Scrub, TheOneAfterAStartGivesWayToReadsButEnds) {
  const Duration idle = time_to_check(0);
  const Duration busy = time_to_check(4);
  EXPECT_GT(busy, 2 * idle);
  EXPECT_LT(busy, 6 * idle);
}

}  // namespace
}  // namespace wick::test
