// Room is judged for each disk, shared chunks are moved and read once, and an idle cluster comes to rest.
#include "file/disk_rack.h"

namespace wick::test {
namespace {

void expect_rest(Racked& all) {
  const auto work = [&] {
    return all.count("file_volume_syncs_total") + all.count("file_third_copies_dropped_total");
  };
  all.cluster.loop().sleep_for(3min);
  const int64_t before = work();
  all.cluster.loop().sleep_for(90s);
  EXPECT_EQ(work(), before);
}

TEST(Room, GivingWayLeavesNoFileOnOneMachine) {
  Racked all(1, 3, 1);
  all.cluster.config("s1").machine = "s0";
  all.cluster.run([&] {
    all.fill(12);
    all.racks[2].disk(0).set_capacity(all.racks[2].stored(0) * 6 / 5);
    expect_rest(all);
    EXPECT_EQ(all.count("file_third_copies_dropped_total"), 0);
    all.expect_whole();
  });
}

TEST(Room, NoThirdCopyGoesToADiskThatHasJustFilled) {
  Racked all(2, 3, 1);
  all.cluster.run([&] {
    ASSERT_TRUE(gets_third_copies(all.cluster));
    for (DiskRack& rack : all.racks) rack.disk(0).set_capacity(100 << 20);
    for (int round = 0; round < 10; ++round) {
      all.cluster.loop().sleep_for(3s + round * 210ms);
      for (DiskRack& rack : all.racks) rack.disk(0).set_used_by_others(80 << 20);
      save(all.cluster.client(), round, 100'000);
      all.cluster.loop().sleep_for(3s);
      EXPECT_EQ(short_of_third_copy(all.cluster), 1);
      for (DiskRack& rack : all.racks) rack.disk(0).set_used_by_others(0);
      ASSERT_TRUE(gets_third_copies(all.cluster));
    }
  });
}

// Returns how much each server stores.
uint64_t save_versions(Racked& all, size_t chunks, size_t count) {
  all.saved.push_back(save(all.cluster.client(), 1, chunks * kChunk + 10));
  while (all.saved.size() < count)
    all.saved.push_back(edit(all.cluster.client(), all.saved.back(), all.saved.back().data.size(), "a line"));
  EXPECT_TRUE(gets_third_copies(all.cluster));
  return all.racks[0].stored(0);
}

TEST(Room, AScrubReadsASharedChunkOnce) {
  Racked all(3, 3, 1);
  all.cluster.run([&] {
    save_versions(all, 16, 30);
    const Instant started = all.cluster.loop().now();
    ASSERT_TRUE(scrub(all.cluster));
    // Reading every version would take each server a quarter of a second.
    EXPECT_LT(all.cluster.loop().now() - started, 150ms);
  });
}

}  // namespace
}  // namespace wick::test
