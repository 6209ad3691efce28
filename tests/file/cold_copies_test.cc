// A copy counts only if a cold start would find it: not by a cached page, an open descriptor or an unflushed
// index.
#include "file/disk_rack.h"

namespace wick::test {
namespace {

// Each server has one disk, and that of s2 has no room, so every file is on s0 and s1.
void with_two_holders(const std::function<void(Racked&)>& body) {
  for (const uint64_t seed : seeds(1)) {
    SCOPED_TRACE(seed);
    Racked all(seed, 3, 1);
    all.cluster.run([&] {
      ASSERT_TRUE(all.racks[2].becomes(0, proto::DiskState::WORKING));
      all.racks[2].disk(0).set_capacity(1000);
      all.cluster.loop().sleep_for(3s);
      body(all);
    });
  }
}

void expect_whole(Racked& all) {
  ASSERT_TRUE(becomes_whole(all.cluster));
  expect_two_good_copies(all.cluster, all.saved);
}

void remove_volumes(Racked& all, size_t server) {
  all.cluster.on("s" + std::to_string(server),
                 [&](Client&) { must(all.racks[server].disk(0).remove("volumes")); });
}

void expect_s0_alone_has_all(Racked& all) {
  all.restart(true, [&] { all.racks[1].disk(0).wipe(); });
  must(all.racks[1].add(0));
  expect_whole(all);
}

void rot(sim::MemoryDisk& disk, const Saved& file) { ASSERT_GT(disk.rot(file.data.substr(kChunk, 32)), 0); }

Saved& save_one(Racked& all, size_t size) {
  return all.saved.emplace_back(
      save(all.cluster.client(), all.cluster.loop().random_below(UINT64_MAX), size));
}

void rebuild_indexes(Racked& all) {
  for (const std::string& name : all.cluster.names(Role::server))
    all.cluster.on(name, [&](Client&) { must(all.cluster.machine(name).disk().remove("indexes-1")); });
  all.restart(true);
}

// Borrowing has the index flushed.
void flush_indexes(Racked& all) {
  all.saved.push_back(edit(all.cluster.client(), all.saved.front(), 0, "edited"));
  all.cluster.loop().sleep_for(3s);
}

// Runs the holders for a while on the disks that they remember, and then gives them the right ones back.
void visit_old_disks(Racked& all, Duration time) {
  all.restart(true, [&] {
    for (const size_t server : {0, 1}) {
      all.racks[server].disk(1).copy(all.racks[server].disk(0));
      all.racks[server].disk(0).roll_back();
    }
  });
  all.cluster.loop().sleep_for(time);
  all.restart(true, [&] {
    for (const size_t server : {0, 1}) all.racks[server].mount(0, 1);
  });
}

TEST(ColdCopies, ACompactionWhoseSyncFailedIsNotTrustedAfterARestart) {
  with_two_holders([](Racked& all) {
    std::vector<Saved> junk;
    for (size_t index = 0; index < 20; ++index) {
      save_one(all, 200'000);
      junk.push_back(save(all.cluster.client(), index, 200'000));
    }
    for (DiskRack& rack : all.racks) rack.disk(0).set_pool_full(true);
    for (const Saved& file : junk) destroy(all.cluster, file);
    all.cluster.loop().sleep_for(90s);
    all.restart(false, [&] {
      for (DiskRack& rack : all.racks) rack.disk(0).set_pool_full(false);
    });
    all.cluster.loop().sleep_for(1min);
    EXPECT_GT(all.count("file_volumes_compacted_total"), 0);
    expect_s0_alone_has_all(all);
  });
}

TEST(ColdCopies, AStartFindsDamageThatTheCacheHides) {
  with_two_holders([](Racked& all) {
    rot(all.racks[0].disk(0), save_one(all, 3 * kChunk));
    all.restart(false);
    ASSERT_TRUE(becomes_whole(all.cluster));
    expect_s0_alone_has_all(all);
  });
}

TEST(ColdCopies, TheRightDisksAfterOldOnesHaveEverySmallFile) {
  with_two_holders([](Racked& all) {
    save_one(all, 140 * kChunk);
    all.save_more(150, 40'000);
    for (DiskRack& rack : all.racks) rack.disk(0).remember();
    all.save_more(30, 40'000);
    flush_indexes(all);
    visit_old_disks(all, 15s);
    expect_whole(all);
  });
}

TEST(ColdCopies, TheRightDisksAfterOldOnesHaveWhatAnErasedVersionHadLent) {
  with_two_holders([](Racked& all) {
    save_one(all, 3 * kChunk);
    const Saved lender = save(all.cluster.client(), 1000, 3 * kChunk);
    while (all.saved.size() < 20) save_one(all, 3 * kChunk);
    for (DiskRack& rack : all.racks) rack.disk(0).remember();
    all.saved.push_back(edit(all.cluster.client(), lender, 0, "edited"));
    destroy(all.cluster, lender);
    all.cluster.loop().sleep_for(1min);
    visit_old_disks(all, 2min);
    expect_whole(all);
  });
}

// `start` starts the servers on their old data folders.
void expect_old_folders_erase_nothing(const std::function<void(Racked&)>& start) {
  with_two_holders([&](Racked& all) {
    const std::vector<std::string> servers = all.cluster.names(Role::server);
    const auto folder = [&](size_t server) -> auto& {
      return dynamic_cast<sim::MemoryDisk&>(all.cluster.machine(servers[server]).disk());
    };
    all.restart(true, [&] {
      for (const size_t server : {0, 1, 2}) folder(server).remember();
    });
    all.save_more(6);
    all.cluster.loop().sleep_for(3s);
    for (const std::string& name : servers) all.cluster.machine(name).lose_power();
    for (const size_t server : {0, 1, 2}) {
      all.racks[server].disk(1).copy(folder(server));
      folder(server).roll_back();
    }
    // No client can tell them that they have gone back.
    all.cluster.partition(servers);
    start(all);
    all.cluster.loop().sleep_for(2min);
    EXPECT_EQ(all.count("file_blobs_erased_total"), 0);
    all.restart(true, [&] {
      all.cluster.world().heal();
      for (const size_t server : {0, 1, 2}) folder(server).copy(all.racks[server].disk(1));
    });
    expect_whole(all);
  });
}

TEST(ColdCopies, OldDataFoldersEraseNothingOnDisksThatAreCurrent) {
  expect_old_folders_erase_nothing([](Racked& all) {
    for (const std::string& name : all.cluster.names(Role::server)) all.cluster.start(name);
  });
}

TEST(ColdCopies, NorOnThoseThatAreMountedLateOrOnlyAtTheNextStart) {
  for (const bool restarts : {false, true}) {
    expect_old_folders_erase_nothing([&](Racked& all) {
      for (DiskRack& rack : all.racks) rack.mount(0, 2);
      for (const std::string& name : all.cluster.names(Role::server)) all.cluster.start(name);
      all.cluster.loop().sleep_for(1min);
      for (size_t server = 0; server < all.racks.size(); ++server) {
        all.racks[server].mount(0, 0);
        if (restarts) all.cluster.restart("s" + std::to_string(server));
        all.cluster.loop().sleep_for(20s);
      }
    });
  }
}

TEST(ColdCopies, AScrubMendsTheVersionsThatAreSavedMeanwhile) {
  with_two_holders([](Racked& all) {
    for (size_t index = 0; index < 12; ++index) rot(all.racks[0].disk(0), save_one(all, 8 * kChunk));
    all.racks[0].disk(0).set_delay(20ms);
    std::vector<Saved> old = all.saved;
    Threads scrubbing(all.cluster.loop());
    scrubbing.spawn([&] { EXPECT_TRUE(scrub(all.cluster)); });
    must(parallel_for(all.cluster.loop(), old.size(), old.size(), [&](size_t index) -> Result<void> {
      all.saved[index] = edit(all.cluster.client(), old[index], 0, "edited");
      return {};
    }));
    scrubbing.join();
    EXPECT_EQ(short_of_copies(all.cluster), 0);
    expect_two_good_copies(all.cluster, all.saved);
  });
}

TEST(ColdCopies, AStopJustAfterAScrubKeepsItsMending) {
  with_two_holders([](Racked& all) {
    for (size_t index = 0; index < 4; ++index) {
      rot(all.racks[0].disk(0), save_one(all, 3 * kChunk));
      all.saved.push_back(edit(all.cluster.client(), all.saved.back(), 0, "edited"));
    }
    all.cluster.loop().sleep_for(3s);
    ASSERT_TRUE(scrub(all.cluster));
    const int64_t mended = all.count("file_blobs_mended_total");
    expect_s0_alone_has_all(all);
    EXPECT_EQ(all.count("file_blobs_mended_total"), mended);
  });
}

TEST(ColdCopies, AScrubFindsVolumesThatWereRemovedWhileInUse) {
  with_two_holders([](Racked& all) {
    all.save_more(6, 40'000);
    ASSERT_TRUE(becomes_whole(all.cluster));
    remove_volumes(all, 0);
    all.save_more(6, 40'000);
    ASSERT_TRUE(scrub(all.cluster) && becomes_whole(all.cluster));
    expect_s0_alone_has_all(all);
  });
}

TEST(ColdCopies, AnIdleServerFindsThemByItself) {
  with_two_holders([](Racked& all) {
    all.save_more(6);
    ASSERT_TRUE(becomes_whole(all.cluster));
    remove_volumes(all, 0);
    all.cluster.loop().sleep_for(15s);
    expect_s0_alone_has_all(all);
  });
}

TEST(ColdCopies, AScrubMendsARecordThatNoRebuiltIndexWouldList) {
  with_two_holders([](Racked& all) {
    for (const size_t size : {size_t{50'000}, 3 * kChunk}) {
      const Saved& file = save_one(all, size);
      const std::string in_header = std::string(view_of(must(files::OpenFile::from(file.file)).content.blob))
                                        .append(view_of(files::sha256(file.data.substr(0, kChunk))));
      for (const size_t server : {0, 1}) ASSERT_GT(all.racks[server].disk(0).rot(in_header), 0);
    }
    ASSERT_TRUE(scrub(all.cluster));
    rebuild_indexes(all);
    expect_whole(all);
  });
}

TEST(ColdCopies, TheRemainsOfErasedFilesAreNotCalledUnmendable) {
  SimCluster cluster(1);
  cluster.run([&] {
    // The large file's root shares a volume with the small files, which is not worth compacting.
    for (size_t index = 0; index < 40; ++index) save(cluster.client(), index, 50'000);
    destroy(cluster, save(cluster.client(), 1000, 40 * kChunk + 100));
    ASSERT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) < 40 * kChunk; }));
    for (const std::string& name : cluster.names(Role::server)) {
      cluster.on(name, [&](Client&) { must(cluster.machine(name).disk().remove("holdings-1")); });
      cluster.restart(name);
      cluster.wait_until_serving();
    }
    EXPECT_TRUE(scrub(cluster));
  });
}

TEST(ColdCopies, AThirdCopyDoesNotGiveWayToTwoThatAreSoundOnlyInTheCache) {
  Racked all(1, 3, 1);
  all.cluster.run([&] {
    save_one(all, 3 * kChunk);
    ASSERT_TRUE(gets_third_copies(all.cluster));
    for (const size_t server : {0, 1}) rot(all.racks[server].disk(0), all.saved[0]);
    all.racks[2].disk(0).set_capacity(all.racks[2].stored(0) + 1000);
    all.cluster.loop().sleep_for(2min);
    all.restart(true);
    expect_whole(all);
  });
}

}  // namespace
}  // namespace wick::test
