// A disk that dies, hangs, fills up, goes missing or is the wrong one costs only its own copies.
#include "file/disk_rack.h"
#include "file/file_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

using proto::DiskState;

constexpr size_t kDisks = 3;
constexpr size_t kSpareDisk = 9;

// The body gets the disks of s0.
void with_racks(const std::function<void(Racked&, DiskRack&)>& body, size_t servers = 3) {
  for (const uint64_t seed : seeds(1)) {
    SCOPED_TRACE(seed);
    Racked racked(seed, servers, kDisks);
    racked.cluster.run([&] { body(racked, racked.racks[0]); });
  }
}

TEST(ManyDisks, ADeadOneIsMadeUpForAtOnceAndNoOtherIsReadAgain) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    const uint64_t lost = rack.stored(1);
    const int64_t elections = all.count("replica_elections_total");
    const Instant died = all.cluster.loop().now();
    rack.disk(1).set_broken(true);
    all.save_more(6);
    ASSERT_TRUE(rack.becomes(1, DiskState::FAILED));
    ASSERT_TRUE(gets_third_copies(all.cluster));
    EXPECT_LT(all.cluster.loop().now() - died, 10s);
    all.expect_whole();
    EXPECT_GT(all.count("file_bytes_restored_total"), 0);
    EXPECT_LE(all.count("file_bytes_restored_total"), lost);
    EXPECT_EQ(all.count("file_records_replayed_total"), 0);
    EXPECT_EQ(all.count("replica_elections_total"), elections);
  });
}

TEST(ManyDisks, OneThatHangsIsGivenUpAndUsedAgainWhenItWakes) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    rack.disk(1).stall(3min);
    all.save_more(12);
    Fresh reader(all.cluster);
    for (const Saved& file : all.saved) EXPECT_TRUE(reads_as(reader.client(), file.file, file.data));
    ASSERT_TRUE(rack.becomes(1, DiskState::FAILED, 1min));
    all.expect_whole();
    EXPECT_EQ(rack.state("disk1")->state(), DiskState::FAILED);
    ASSERT_TRUE(rack.becomes(1, DiskState::WORKING, 4min));
    all.expect_whole();
  });
}

TEST(ManyDisks, OneThatHangsAtTheStartHoldsUpNoOther) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    rack.disk(1).stall(1h);
    all.cluster.restart("s0");
    ASSERT_TRUE(rack.becomes(1, DiskState::FAILED, 1min));
    all.expect_whole();
  });
}

TEST(ManyDisks, OneThatPassesItsTestsAndCannotBeOpenedIsTriedLessAndLess) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    rack.refuse_volumes(1);
    all.cluster.restart("s0");
    all.expect_whole();
    all.cluster.loop().sleep_for(2min);
    EXPECT_EQ(rack.state("disk1")->trouble(), "Permission denied");
    EXPECT_LE(all.count("file_disks_lost_total"), 5);
  });
}

TEST(ManyDisks, SavesOutlastAHungOneOnEveryServer) {
  with_racks([](Racked& all, DiskRack&) {
    all.fill(3);
    for (DiskRack& rack : all.racks) {
      for (const size_t disk : {0, 1}) rack.disk(disk).stall(1min);
    }
    const Instant started = all.cluster.loop().now();
    all.save_more(9, 10 * kChunk);
    EXPECT_LT(all.cluster.loop().now() - started, 30s);
    // An earlier file may have all three copies on those disks, so this may wait for them to wake.
    all.expect_whole();
  });
}

TEST(ManyDisks, AFileThatFitsOnNoneIsRefusedAtOnce) {
  with_racks([](Racked& all, DiskRack&) {
    for (DiskRack& rack : all.racks) {
      for (size_t disk = 0; disk < kDisks; ++disk) rack.disk(disk).set_capacity(16 << 20);
    }
    all.cluster.loop().sleep_for(3s);
    const Instant started = all.cluster.loop().now();
    EXPECT_CODE(Files(all.cluster.client()).create(Bytes(random_bytes(1, 20 << 20))), Code::no_space);
    EXPECT_LT(all.cluster.loop().now() - started, 5s);
  });
}

TEST(ManyDisks, NewFilesAvoidASlowOneAndPreferAnEmptyOne) {
  with_racks([](Racked& all, DiskRack& rack) {
    rack.disk(1).set_delay(15ms);
    all.racks[1].disk(0).set_capacity(uint64_t{20} << 40);
    all.cluster.loop().sleep_for(3s);
    all.save_more(300, kChunk);
    all.expect_whole();
    EXPECT_LT(3 * rack.stored(1), rack.stored(0) + rack.stored(2));
    EXPECT_GT(all.racks[1].stored(0), 2 * (all.racks[1].stored(1) + all.racks[1].stored(2)));
    EXPECT_EQ(all.count("file_disks_lost_total"), 0);
  });
}

TEST(ManyDisks, AnUploadLeavesOneThatFillsUp) {
  with_racks([](Racked& all, DiskRack&) {
    Fresh writer(all.cluster, {.file_cache_bytes = 2 << 20});
    const std::string data = random_bytes(1, 40 * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data.substr(0, data.size() / 2)));
    all.cluster.loop().sleep_for(1s);
    for (DiskRack& rack : all.racks)
      rack.disk(rack.fullest()).set_capacity(rack.stored(rack.fullest()) + kChunk);
    all.cluster.loop().sleep_for(2s);
    must(draft->write(data.size() / 2, data.substr(data.size() / 2)));
    all.saved.push_back({must(writer.files().commit(must(draft->upload()))), data});
    all.save_more(10);
    all.expect_whole();
    EXPECT_GT(all.count("file_bytes_gathered_total"), 0);
    EXPECT_EQ(all.count("file_disks_lost_total"), 0);
  });
}

TEST(ManyDisks, AnEmptyMountPointIsNotANewDiskAndTheOldOneMayReturn) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    rack.mount(1, kSpareDisk);
    all.save_more(12);
    ASSERT_TRUE(rack.becomes(1, DiskState::MISSING));
    all.cluster.restart("s0");
    all.expect_whole();
    EXPECT_EQ(rack.state("disk1")->state(), DiskState::MISSING);
    EXPECT_TRUE(rack.contents(kSpareDisk).empty());

    // Of each copy that the server then has twice, one goes.
    rack.mount(1, 1);
    ASSERT_TRUE(rack.becomes(1, DiskState::WORKING));
    const auto stored = [&] { return rack.stored(0) + rack.stored(1) + rack.stored(2); };
    const uint64_t doubled = stored();
    const uint64_t returned = rack.stored(1);
    EXPECT_TRUE(becomes(all.cluster, [&] { return stored() < doubled - returned / 2; }));
    all.expect_whole();
  });
}

TEST(ManyDisks, OfTwoCopiesOnOneServerTheGoodChunksStay) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.saved.push_back(save(all.cluster.client(), 1, 20 * kChunk));
    all.expect_whole();
    const size_t first = rack.fullest();
    rack.mount(first, kSpareDisk);
    ASSERT_TRUE(rack.becomes(first, DiskState::MISSING));
    all.expect_whole();
    for (DiskRack& each : all.racks) {
      for (size_t disk = 0; disk < kDisks; ++disk) {
        if (&each != &rack || disk != first) each.disk(disk).flip_bits("volumes", 40);
      }
    }
    all.cluster.loop().sleep_for(1min);
    EXPECT_FALSE(reads_as(Fresh(all.cluster).client(), all.saved[0].file, all.saved[0].data));
    rack.mount(first, first);
    all.expect_whole();
  });
}

TEST(ManyDisks, TheLastCopiesComeBackWithTheirDisks) {
  with_racks([](Racked& all, DiskRack&) {
    all.fill();
    for (DiskRack& rack : all.racks) {
      for (const size_t bay : {0, 1}) rack.mount(bay, kSpareDisk);
    }
    all.cluster.loop().sleep_for(6min);
    EXPECT_GT(short_of_copies(all.cluster), 0);
    for (const size_t bay : {0, 1}) all.racks[2].mount(bay, bay);
    all.expect_whole();
  });
}

TEST(ManyDisks, SwappedOnesKeepTheirCopiesAndTheirIndexes) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    all.cluster.kill("s0");
    rack.mount(0, 1);
    rack.mount(1, 0);
    all.cluster.start("s0");
    all.expect_whole();
    EXPECT_EQ(all.count("file_bytes_restored_total"), 0);
    rack.mount(0, 0);
    rack.mount(1, 1);
    all.save_more(12);
    all.cluster.loop().sleep_for(3s);
    for (const size_t bay : {0, 1}) ASSERT_TRUE(rack.becomes(bay, DiskState::WORKING));
    all.expect_whole();
    EXPECT_EQ(all.count("file_index_rebuilds_total"), 0);
  });
}

TEST(ManyDisks, AnOldOneGetsWhatItLacks) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill(20);
    rack.disk(1).remember();
    all.fill();
    all.cluster.kill("s0");
    rack.disk(1).roll_back();
    all.cluster.start("s0");
    all.expect_whole();
    EXPECT_GT(all.count("file_bytes_restored_total"), 0);
  });
}

TEST(ManyDisks, AnotherServersIsLeftUntouchedAndSoIsACopy) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.fill();
    for (sim::MemoryDisk* original : {&all.racks[1].disk(0), &rack.disk(0)}) {
      rack.mount(1, 1);
      ASSERT_TRUE(rack.becomes(1, DiskState::WORKING));
      rack.disk(kSpareDisk).copy(*original);
      const auto before = rack.contents(kSpareDisk);
      rack.mount(1, kSpareDisk);
      all.save_more(12);
      ASSERT_TRUE(rack.becomes(1, DiskState::FOREIGN));
      EXPECT_EQ(rack.add(1).has_value(), original == &rack.disk(0));
      all.expect_whole();
      EXPECT_TRUE(rack.contents(kSpareDisk) == before);
    }
  });
}

TEST(ManyDisks, NothingIsFetchedWhenOnlyTheServersOwnFolderIsLost) {
  with_racks([](Racked& all, DiskRack&) {
    all.fill();
    all.cluster.kill("s0");
    all.cluster.machine("s0").wipe_disk();
    all.cluster.start("s0");
    all.expect_whole();
    EXPECT_EQ(all.count("file_bytes_restored_total"), 0);
  });
}

TEST(ManyDisks, AReceiptForADeadOneDoesNotCount) {
  with_racks([](Racked& all, DiskRack&) {
    Fresh writer(all.cluster);
    const std::string data = random_bytes(1, kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    const Upload upload = must(draft->upload());
    DiskRack& rack = all.racks[all.racks[0].stored(all.racks[0].fullest()) > 0 ? 0 : 1];
    const size_t bay = rack.fullest();
    rack.disk(bay).set_broken(true);
    ASSERT_TRUE(rack.becomes(bay, DiskState::FAILED));
    all.cluster.loop().sleep_for(1s);
    EXPECT_TRUE(has_two_good_copies(all.cluster, {must(writer.files().commit(upload)), data}));
  });
}

TEST(ManyDisks, AnUnsavedFileOutlivesEachOfItsDisksInTurn) {
  with_racks([](Racked& all, DiskRack&) {
    Fresh writer(all.cluster, {.file_cache_bytes = 2 << 20});
    const std::string data = random_bytes(1, 40 * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    all.cluster.loop().sleep_for(2s);
    for (DiskRack& rack : all.racks) {
      const size_t bay = rack.fullest();
      rack.disk(bay).set_broken(true);
      ASSERT_TRUE(rack.becomes(bay, DiskState::FAILED));
      ASSERT_TRUE(becomes_whole(all.cluster));
    }
    all.saved.push_back({must(writer.files().commit(must(draft->upload()))), data});
    all.expect_whole();
  });
}

TEST(ManyDisks, ARetiringOneGivesUpFilesUploadsAndSharedChunks) {
  with_racks([](Racked& all, DiskRack& rack) {
    all.saved.push_back(save(all.cluster.client(), 1, 40 * kChunk));
    for (size_t version = 1; version < 6; ++version) {
      ASSERT_TRUE(gets_third_copies(all.cluster));
      all.saved.push_back(
          edit(Fresh(all.cluster).client(), all.saved.back(), all.saved.back().data.size(), "more"));
    }
    all.fill(6);
    const uint64_t stored = rack.stored(0) + rack.stored(1) + rack.stored(2);
    EXPECT_LT(stored, 60 * kChunk);
    Fresh writer(all.cluster, {.file_cache_bytes = 2 << 20});
    const std::string data = random_bytes(99, 20 * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    all.cluster.loop().sleep_for(1s);

    const int64_t received = all.count("file_bytes_received_total");
    for (DiskRack& each : all.racks) {
      must(each.add(kDisks));
      ASSERT_TRUE(each.becomes(kDisks, DiskState::WORKING));
      for (size_t bay = 0; bay < kDisks; ++bay) each.begin_retiring(bay);
      for (size_t bay = 0; bay < kDisks; ++bay) ASSERT_TRUE(each.becomes(bay, DiskState::EMPTIED));
      for (size_t bay = 0; bay < kDisks; ++bay) each.unlist(bay);
    }
    all.cluster.loop().sleep_for(1min);
    EXPECT_FALSE(rack.state("disk0"));
    EXPECT_LT(rack.stored(kDisks), stored + data.size() + kChunk);
    EXPECT_EQ(all.count("file_bytes_restored_total"), 0);
    EXPECT_EQ(all.count("file_bytes_received_total"), received);
    all.cluster.on("s0", [&](Client&) {
      EXPECT_EQ(must(all.cluster.machine("s0").disk().list("indexes-1")).size(), 1);
    });
    all.saved.push_back({must(writer.files().commit(must(draft->upload()))), data});
    all.expect_whole();
  });
}

TEST(ManyDisks, WhatNoDiskOfAServerHasRoomForGoesToOtherServers) {
  with_racks(
      [](Racked& all, DiskRack& rack) {
        rack.disk(2).set_capacity(2 * kChunk);
        all.fill();
        rack.begin_retiring(0);
        rack.disk(1).set_broken(true);
        ASSERT_TRUE(rack.becomes(0, DiskState::EMPTIED, 5min));
        all.expect_whole();
        for (size_t disk = 0; disk < kDisks; ++disk) all.racks[1].disk(disk).set_broken(true);
        ASSERT_TRUE(all.racks[1].becomes(0, DiskState::FAILED));
        all.save_more(12);
        all.expect_whole();
      },
      5);
}

TEST(ManyDisks, AServerWithOnlyItsOwnFolderMovesToDisksWhileItRuns) {
  Racked all(1, 3, 0);
  for (DiskRack& rack : all.racks) rack.list() = {};
  all.cluster.run([&] {
    all.fill();
    DiskRack& rack = all.racks[0];
    for (const size_t bay : {0, 1}) must(rack.add(bay));
    rack.list() = {{"disk0", "disk1"}, {"."}};
    ASSERT_TRUE(becomes(all.cluster, [&] { return rack.state(".")->state() == DiskState::EMPTIED; }));
    EXPECT_EQ(volume_bytes(all.cluster, "s0"), 0);
    rack.list().retiring.clear();
    all.expect_whole();
    EXPECT_EQ(all.count("file_bytes_restored_total"), 0);
  });
}

// Each round has two faults that lose copies, on top of a retirement and a loss of power, which must lose
// none.
TEST(ManyDisks, AnyTwoFaultsAtOnceLoseNoFile) {
  for (const uint64_t seed : seeds(3)) {
    SCOPED_TRACE(seed);
    Racked all(seed, 3 + seed % 2, kDisks);
    Random random(seed);
    all.cluster.run([&] {
      size_t next_disk = kDisks;
      for (int round = 0; round < 5; ++round) {
        all.fill(9);
        all.saved.push_back(edit(Fresh(all.cluster).client(), all.saved.back(), 10, "edit"));
        ASSERT_TRUE(gets_third_copies(all.cluster));
        const size_t moving = random.below(all.racks.size());
        all.racks[moving].begin_retiring(random.below(kDisks));
        const int64_t gathered = all.count("file_bytes_gathered_total");
        all.cluster.eventually([&] { return all.count("file_bytes_gathered_total") > gathered; }, 3s);
        for (int fault = 0; fault < 2; ++fault)
          all.racks[random.below(all.racks.size())].mount(random.below(kDisks), next_disk++);
        all.cluster.loop().sleep_for(Duration(random.below(Duration(round % 2 == 0 ? 5ms : 4s).count())));
        const std::string name = "s" + std::to_string(moving);
        all.cluster.machine(name).lose_power();
        all.cluster.start(name);
        all.cluster.loop().sleep_for(3s);
        all.save_more(3);
        for (DiskRack& rack : all.racks) {
          for (size_t bay = 0; bay < kDisks; ++bay) {
            must(rack.add(bay));
            ASSERT_TRUE(rack.becomes(bay, DiskState::WORKING));
          }
        }
        all.expect_whole();
      }
    });
  }
}

}  // namespace
}  // namespace wick::test
