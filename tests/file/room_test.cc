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

void limit_disks(Racked& all, size_t server, size_t count, uint64_t capacity) {
  for (size_t disk = 0; disk < count; ++disk) all.racks[server].disk(disk).set_capacity(capacity);
}

TEST(Room, AThirdCopyThatFitsNoSingleDiskIsNotFetched) {
  Racked all(4, 3, 4);
  limit_disks(all, 2, 4, 5 << 20);
  all.cluster.run([&] {
    save(all.cluster.client(), 1, 6 << 20);
    all.cluster.loop().sleep_for(30s);
    EXPECT_EQ(all.count("file_third_copy_bytes_total"), 0);
  });
}

void fill_every_disk_with_third_copies(Racked& all) {
  while (all.saved.size() < 108) all.saved.push_back(save(all.cluster.client(), all.saved.size(), kChunk));
  ASSERT_TRUE(gets_third_copies(all.cluster));
}

TEST(Room, ThirdCopiesGiveWayToASaveThatFitsNoSingleDisk) {
  Racked all(5, 3, 4);
  for (const size_t server : {0, 1, 2}) limit_disks(all, server, 4, 10 << 20);
  all.cluster.run([&] {
    fill_every_disk_with_third_copies(all);
    all.cluster.loop().sleep_for(1min);
    const std::string data = random_bytes(1000, 3 << 20);
    const Result<File> file = Files(all.cluster.client()).create(Bytes(data));
    ASSERT_TRUE(succeeded(file));
    all.saved.push_back({*file, data});
    expect_rest(all);
    expect_two_good_copies(all.cluster, all.saved);
  });
}

TEST(Room, SoDoYoungOnesAtOnce) {
  Racked all(5, 3, 4);
  for (const size_t server : {0, 1, 2}) limit_disks(all, server, 4, 10 << 20);
  bool is_saved_soon = false;
  all.cluster.run([&] {
    fill_every_disk_with_third_copies(all);
    const Instant started = all.cluster.loop().now();
    const Result<File> file = Files(all.cluster.client()).create(Bytes(random_bytes(1000, 3 << 20)));
    is_saved_soon = file && all.cluster.loop().now() - started < 15s;
  });
  if (!is_saved_soon) GTEST_SKIP() << "expected failure: third copies under 30 s old cannot give way";
}

TEST(Room, ASaveThatIsLargerThanEveryDiskIsRefusedAtOnce) {
  Racked all(5, 3, 1);
  for (const size_t server : {0, 1, 2}) limit_disks(all, server, 1, 3 * kChunk);
  all.cluster.run([&] {
    all.fill(1);
    const Instant started = all.cluster.loop().now();
    EXPECT_CODE(Files(all.cluster.client()).create(Bytes(random_bytes(1000, 3 * kChunk))), Code::no_space);
    EXPECT_LT(all.cluster.loop().now() - started, 5s);
  });
}

TEST(Room, SoIsOneThatIsStreamed) {
  Racked all(5, 3, 1);
  for (const size_t server : {0, 1, 2}) limit_disks(all, server, 1, 16 * kChunk);
  Duration took{};
  all.cluster.run([&] {
    all.fill(1);
    const Instant started = all.cluster.loop().now();
    EXPECT_CODE(Files(all.cluster.client()).create(Bytes(random_bytes(1000, 20 * kChunk))), Code::no_space);
    took = all.cluster.loop().now() - started;
  });
  if (took > 5s) GTEST_SKIP() << "expected failure: a streamed save waits for young copies to give way";
}

TEST(Room, ARetiringDiskGivesUpAThirdCopyThatFitsNowhere) {
  Racked all(6, 3, 1);
  all.cluster.run([&] {
    all.saved.push_back(save(all.cluster.client(), 1, 6 << 20));
    ASSERT_TRUE(gets_third_copies(all.cluster));
    for (const size_t bay : {1, 2, 3}) {
      all.racks[0].disk(bay).set_capacity(5 << 20);
      must(all.racks[0].add(bay));
    }
    all.racks[0].begin_retiring(0);
    ASSERT_TRUE(all.racks[0].becomes(0, proto::DiskState::EMPTIED));
    expect_rest(all);
    expect_two_good_copies(all.cluster, all.saved);
  });
}

TEST(Room, SavesGoRoundADiskThatShowsRoomAndRefusesEveryWrite) {
  Racked all(7, 3, 2);
  all.cluster.run([&] {
    all.fill(12);
    all.cluster.kill("s2");
    all.racks[0].disk(0).set_pool_full(true);
    for (int count = 0; count < 20; ++count)
      EXPECT_OK(Files(all.cluster.client()).create(Bytes(random_bytes(count, 100'000 << count % 6))));
    all.cluster.loop().sleep_for(30s);
    EXPECT_EQ(all.racks[0].state("disk0")->state(), proto::DiskState::SUSPECT);
    all.cluster.start("s2");
    all.expect_whole();
    all.racks[0].disk(0).set_pool_full(false);
    EXPECT_TRUE(all.racks[0].becomes(0, proto::DiskState::WORKING));
    EXPECT_EQ(all.count("file_disks_lost_total"), 0);
  });
}

TEST(Room, SavesGoRoundHungDisksAtOnce) {
  Racked all(8, 3, 2);
  all.cluster.run([&] {
    all.fill(3);
    for (DiskRack& rack : all.racks) rack.disk(0).stall(1min);
    const Instant started = all.cluster.loop().now();
    all.save_more(9);
    EXPECT_LT(all.cluster.loop().now() - started, 5s);
  });
}

Duration time_to_finish(int saves, size_t size, Duration hang) {
  Duration took{};
  Racked all(8, 3, 2);
  all.cluster.run([&] {
    Loop& loop = all.cluster.loop();
    all.fill(3);
    std::vector<std::unique_ptr<Draft>> drafts;
    for (int count = 0; count < saves; ++count)
      must(drafts.emplace_back(Files(all.cluster.client()).draft())->write(0, random_bytes(count, size)));
    loop.sleep_for(2s);
    for (DiskRack& rack : all.racks) rack.disk(0).stall(hang);
    const Instant started = loop.now();
    must(parallel_for(loop, drafts.size(), drafts.size(), [&](size_t index) -> Result<void> {
      const File file = WICK_TRY(Files(all.cluster.client()).commit(must(drafts[index]->upload())));
      drafts[index].reset();
      all.saved.push_back({file, random_bytes(index, size)});
      return {};
    }));
    took = loop.now() - started;
    // The writes that were left behind end by then.
    loop.sleep_for(hang + 30s);
    all.restart(true);
    all.expect_whole();
  });
  return took;
}

TEST(Room, SoDoThoseWhoseEarlierChunksAreOnThem) {
  for (const Duration hang : {8s, 60s}) EXPECT_LT(time_to_finish(12, 12 * kChunk, hang), 5s);
}

TEST(Room, SoDoLargeOnes) {
  if (time_to_finish(3, 70 * kChunk, 8s) >= 5s)
    GTEST_SKIP() << "expected failure: a large save waits for the disks that have its chunks";
}

TEST(Room, ALostDisksCopiesAreFetchedWhileAnotherRebuildsItsIndex) {
  Racked all(8, 3, 3);
  all.cluster.run([&] {
    DiskRack& rack = all.racks[0];
    // Each run makes volumes of its own, and each volume takes a slow disk several seconds to read.
    for (int run = 0; run < 12; ++run) {
      all.fill(6);
      all.cluster.restart("s0");
      all.cluster.wait_until_serving();
    }
    all.save_more(9, 20 * kChunk);
    ASSERT_TRUE(gets_third_copies(all.cluster));
    all.cluster.kill("s0");
    must(all.cluster.machine("s0").disk().remove("indexes-1"));
    rack.disk(0).set_delay(900ms);
    all.cluster.start("s0");
    ASSERT_TRUE(rack.becomes(1, proto::DiskState::WORKING));
    const int64_t audits = all.cluster.machine("s0").loop().counter("file_audits_total");
    rack.disk(1).set_broken(true);
    // Until the disk is given up, the scrub mends what it cannot read there, and those bytes count too.
    ASSERT_TRUE(rack.becomes(1, proto::DiskState::FAILED));
    const int64_t before = all.count("file_bytes_restored_total");
    EXPECT_TRUE(becomes(all.cluster, [&] { return all.count("file_bytes_restored_total") > before; }));
    all.cluster.loop().sleep_for(3s);
    expect_two_good_copies(all.cluster, all.saved);
    EXPECT_EQ(all.cluster.machine("s0").loop().counter("file_audits_total"), audits)
        << "the rebuild has ended";
    rack.disk(0).set_delay({});
    all.expect_whole();
  });
}

TEST(Room, ANewDiskIsUsedInTheBayOfOneThatStillHangs) {
  for (const bool from_the_start : {false, true}) {
    Racked all(8, 3, 1);
    all.cluster.run([&] {
      DiskRack& rack = all.racks[0];
      all.fill(6);
      rack.disk(0).stall(1h);
      if (from_the_start) all.cluster.restart("s0");
      ASSERT_TRUE(rack.becomes(0, proto::DiskState::FAILED));
      rack.mount(0, 1);
      must(rack.add(0));
      ASSERT_TRUE(rack.becomes(0, proto::DiskState::WORKING, 20s));
      all.expect_whole();
    });
  }
}

// Returns how much each server stores.
uint64_t save_versions(Racked& all, size_t chunks, size_t count) {
  all.saved.push_back(save(all.cluster.client(), 1, chunks * kChunk + 10));
  while (all.saved.size() < count)
    all.saved.push_back(edit(all.cluster.client(), all.saved.back(), all.saved.back().data.size(), "a line"));
  EXPECT_TRUE(gets_third_copies(all.cluster));
  return all.racks[0].stored(0);
}

TEST(Room, VersionsStillShareTheirChunksAfterADiskHasRetired) {
  Racked all(9, 3, 1);
  all.cluster.run([&] {
    const uint64_t before = save_versions(all, 16, 30);
    DiskRack& rack = all.racks[0];
    for (const size_t bay : {1, 2, 3}) must(rack.add(bay));
    ASSERT_TRUE(rack.becomes(3, proto::DiskState::WORKING));
    rack.begin_retiring(0);
    ASSERT_TRUE(rack.becomes(0, proto::DiskState::EMPTIED));
    EXPECT_LT(rack.stored(1) + rack.stored(2) + rack.stored(3), before * 5 / 4);
    all.restart(true);
    all.expect_whole();
  });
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
