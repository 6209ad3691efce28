// Which files repair takes first, and what it asks of the disks.
#include "file/disk_rack.h"
#include "file/file_testing.h"

namespace wick::test {
namespace {

bool holds(SimCluster& cluster, const std::string& server, const Saved& saved) {
  return std::ranges::count(holders_of(cluster, saved.file), server) > 0;
}

TEST(RepairOrder, FilesThatHaveLostTwoServersComeFirst) {
  for (const uint64_t seed : seeds(1)) {
    Racked all(seed, 5, 1);
    all.cluster.run([&] {
      all.fill(120);
      const std::vector<std::string> lost = holders_of(all.cluster, all.saved.back().file);
      const auto losses = [&](const Saved& saved) {
        return holds(all.cluster, lost[0], saved) + holds(all.cluster, lost[1], saved);
      };
      std::vector<int> at_first;
      std::ranges::transform(all.saved, std::back_inserter(at_first), losses);
      for (DiskRack& rack : all.racks) rack.disk(0).set_delay(150ms);
      for (const int index : {0, 1}) all.cluster.kill(lost[index]);
      ASSERT_TRUE(all.cluster.eventually([&] { return all.count("file_copies_moved_total") > 0; }, 3min));

      // The newest file has lost two copies. Those of its group that have lost one are older, and still wait.
      ASSERT_TRUE(all.cluster.eventually([&] { return losses(all.saved.back()) < 2; }));
      for (size_t index = 0; index < all.saved.size(); ++index) {
        const Saved& saved = all.saved[index];
        if (at_first[index] != 1 ||
            group_of(saved.file.capability.object) != group_of(all.saved.back().file.capability.object))
          continue;
        EXPECT_EQ(losses(saved), 1) << seed;
      }
      all.expect_whole();
    });
  }
}

TEST(RepairOrder, AServerThatLosesADiskFirstFetchesWhatIsDownToOneCopy) {
  for (const uint64_t seed : seeds(1)) {
    Racked all(seed, 3, 1);
    all.cluster.run([&] {
      constexpr size_t kOlder = 500;
      constexpr size_t kSize = 40'000;
      for (size_t count = 0; count < kOlder; ++count) save(all.cluster.client(), count, kSize);
      ASSERT_TRUE(gets_third_copies(all.cluster));
      DiskRack& rack = all.racks[0];
      rack.disk(1).set_delay(100ms);
      // The newest file gets no copy on s2, which is cut off at first and then too full.
      all.racks[2].disk(0).set_capacity(all.racks[2].stored(0) * 5 / 4 + kChunk);
      all.cluster.partition({"s2"});
      all.cluster.loop().sleep_for(3s);
      const Saved newest = save(all.cluster.client(), kOlder, 4 * kChunk);
      all.cluster.world().heal();
      ASSERT_TRUE(becomes_whole(all.cluster));
      ASSERT_EQ(short_of_third_copy(all.cluster), 1);

      must(rack.add(1));
      ASSERT_TRUE(rack.becomes(1, proto::DiskState::WORKING));
      rack.disk(0).set_broken(true);
      ASSERT_TRUE(all.cluster.eventually([&] { return rack.stored(1) > kOlder * kSize * 3 / 4; }));
      all.cluster.kill("s1");
      EXPECT_TRUE(reads_as(Fresh(all.cluster).client(), newest.file, newest.data)) << seed;
    });
  }
}

TEST(RepairOrder, AFileTakesAboutOneReadAndAShareOfASync) {
  for (const uint64_t seed : seeds(1)) {
    Racked all(seed, 3, 1);
    all.cluster.run([&] {
      constexpr int kFiles = 24;
      for (int count = 0; count < kFiles; ++count)
        all.saved.push_back(save(all.cluster.client(), count, 6 * kChunk));
      ASSERT_TRUE(gets_third_copies(all.cluster));
      DiskRack& rack = all.racks[0];
      must(rack.add(1));
      ASSERT_TRUE(rack.becomes(1, proto::DiskState::WORKING));
      rack.disk(1).set_delay(20ms);
      const int64_t reads = all.count("file_volume_reads_total");
      const int64_t syncs = all.count("file_volume_syncs_total");
      rack.mount(0, 2);
      ASSERT_TRUE(rack.becomes(0, proto::DiskState::MISSING));
      ASSERT_TRUE(gets_third_copies(all.cluster));
      EXPECT_LT(all.count("file_volume_reads_total") - reads, 2 * kFiles) << seed;
      EXPECT_LT(all.count("file_volume_syncs_total") - syncs, kFiles / 2) << seed;
      all.expect_whole();
    });
  }
}

struct Replayed {
  int64_t summaries = 0;
  int64_t records = 0;
};

Replayed rebuild_an_index(Racked& all) {
  const int64_t restored = all.count("file_bytes_restored_total");
  const int64_t summaries = all.count("file_summaries_replayed_total");
  const int64_t records = all.count("file_records_replayed_total");
  all.cluster.kill("s0");
  all.cluster.machine("s0").wipe_disk();
  all.cluster.start("s0");
  all.expect_whole();
  EXPECT_EQ(all.count("file_bytes_restored_total"), restored);
  return {all.count("file_summaries_replayed_total") - summaries,
          all.count("file_records_replayed_total") - records};
}

// The disks are small, so that their volumes fill.
void lose_an_index(const std::function<void(Racked&)>& beforehand,
                   const std::function<void(Racked&, Replayed)>& afterwards = nullptr) {
  for (const uint64_t seed : seeds(2)) {
    Racked all(seed, 3, 1);
    for (DiskRack& rack : all.racks) rack.disk(0).set_capacity(128 << 20);
    all.cluster.run([&] {
      all.fill(90);
      beforehand(all);
      const Replayed replayed = rebuild_an_index(all);
      EXPECT_GT(replayed.summaries, 0) << seed;
      EXPECT_LT(replayed.records, 120) << seed;
      if (afterwards) afterwards(all, replayed);
    });
  }
}

TEST(Summaries, RebuildAnIndex) {
  lose_an_index([](Racked&) {});
}

TEST(Summaries, DoNotBringBackAChunkThatWasMended) {
  lose_an_index([](Racked& all) {
    all.racks[0].disk(0).flip_bits("volumes", 12);
    ASSERT_TRUE(becomes(all.cluster, [&] { return all.count("file_blobs_mended_total") > 0; }));
    all.cluster.loop().sleep_for(5s);
    all.expect_whole();
  });
}

TEST(Summaries, AreNotBelievedWhenDamaged) {
  const auto damage_and_rebuild = [](Racked& all, Replayed expected) {
    const auto volumes = all.racks[0].contents(0);
    all.cluster.on("s0", [&](Client&) {
      // These are in the checksum, the number of records and a record's line.
      std::vector<size_t> from_end = {1, 9, 4050};
      for (const auto& [name, bytes] : volumes) {
        if (bytes.size() < (2 << 20) || from_end.empty()) continue;
        const size_t at = bytes.size() - from_end.back();
        from_end.pop_back();
        --expected.summaries;
        expected.records += static_cast<uint8_t>(bytes[bytes.size() - 9]);
        const Bytes flipped(std::string(1, static_cast<char>(bytes[at] ^ 1)));
        must(must(all.racks[0].disk(0).open_file(name))->write(at, {&flipped, 1}, true));
      }
    });
    const Replayed replayed = rebuild_an_index(all);
    EXPECT_EQ(replayed.summaries, expected.summaries);
    EXPECT_EQ(replayed.records, expected.records);
  };
  lose_an_index([](Racked&) {}, damage_and_rebuild);
}

}  // namespace
}  // namespace wick::test
