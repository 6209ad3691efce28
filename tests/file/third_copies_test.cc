// Every file gets a third copy, which only a full disk takes away.
#include "client/connect/admin.h"
#include "file/file_testing.h"
#include "servers/storage/records.wick.h"

namespace wick::test {
namespace {

void wipe_together(SimCluster& cluster, const std::vector<std::string>& servers) {
  for (const std::string& name : servers) cluster.kill(name);
  for (const std::string& name : servers) {
    cluster.machine(name).wipe_disk();
    cluster.start(name);
  }
}

void expect_three_good_copies(SimCluster& cluster, const std::vector<Saved>& files) {
  for (const Saved& saved : files) EXPECT_EQ(holders_of(cluster, saved.file).size(), 3);
  expect_two_good_copies(cluster, files);
}

// Saves until there is no room.
std::vector<Saved> fill(SimCluster& cluster, size_t size) {
  std::vector<Saved> saved;
  while (true) {
    const std::string data = random_bytes(saved.size(), size);
    const Result<File> file = Files(cluster.client()).create(Bytes(data));
    if (!file) {
      EXPECT_CODE(file, Code::no_space);
      return saved;
    }
    saved.push_back({*file, data});
  }
}

void limit_disks(SimCluster& cluster, uint64_t capacity) {
  for (const std::string& name : cluster.names(Role::server))
    cluster.machine(name).set_disk_capacity(capacity);
}

TEST(ThirdCopies, AnyTwoServersCanBeLostSecondsAfterASave) {
  for (const uint64_t seed : seeds(3)) {
    SimCluster cluster(seed, {.servers = 5});
    cluster.run([&] {
      cluster.world().network().loss = 0.02;
      const std::vector<Saved> saved = save_mixture(cluster.client(), 60);
      cluster.loop().sleep_for(3s);
      const std::vector<std::string> lost{"s" + std::to_string(seed % 5),
                                          "s" + std::to_string((seed + 2) % 5)};
      for (const std::string& name : lost) cluster.kill(name);
      Fresh cold(cluster);
      for (const Saved& one : saved) EXPECT_TRUE(reads_as(cold.client(), one.file, one.data));
      cluster.loop().sleep_for(3s);
      EXPECT_GT(short_of_third_copy(cluster), 0);
      ASSERT_TRUE(gets_third_copies(cluster));
      expect_three_good_copies(cluster, saved);
    });
  }
}

TEST(ThirdCopies, TwoBlankDisksAreFilledFromTheThird) {
  SimCluster cluster(2, {.servers = 5});
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 60);
    ASSERT_TRUE(gets_third_copies(cluster));
    wipe_together(cluster, {"s1", "s2"});
    ASSERT_TRUE(gets_third_copies(cluster));
    expect_three_good_copies(cluster, saved);
  });
}

TEST(ThirdCopies, SmallFilesShareTheirCommits) {
  SimCluster cluster(3);
  cluster.run([&] {
    const auto commits = [&] {
      uint64_t sum = 0;
      for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group)
        sum += cluster.server(cluster.leader(group))->context().replicas.status(group).applied;
      return sum;
    };
    cluster.kill("s2");
    EXPECT_OK(parallel_for(cluster.loop(), 3000, 32, [&](size_t index) -> Result<void> {
      save(cluster.client(), index, 1000);
      return {};
    }));
    cluster.loop().sleep_for(2s);
    EXPECT_EQ(short_of_third_copy(cluster), 3000);
    EXPECT_EQ(short_of_copies(cluster), 0);
    const uint64_t before = commits();
    cluster.start("s2");
    ASSERT_TRUE(gets_third_copies(cluster));
    EXPECT_LT(commits() - before, 300);
  });
}

TEST(ThirdCopies, AnEditCostsTheThirdHolderOnlyWhatChangedEvenAfterItsRestart) {
  SimCluster cluster(5, {.servers = 5});
  cluster.run([&] {
    Saved saved = save(cluster.client(), 1, 64 * kChunk);
    ASSERT_TRUE(gets_third_copies(cluster));
    for (const std::string& name : cluster.names(Role::server)) cluster.restart(name);
    ASSERT_TRUE(gets_third_copies(cluster));
    const uint64_t before = volume_bytes(cluster);
    std::vector<Saved> versions;
    for (size_t edit = 0; edit < 8; ++edit) {
      const auto draft = Files(cluster.client()).draft(&saved.file);
      must(draft->write(edit * kChunk, "edited"));
      saved.data.replace(edit * kChunk, 6, "edited");
      saved.file = must(Files(cluster.client()).commit(must(draft->upload())));
      versions.push_back(saved);
    }
    ASSERT_TRUE(gets_third_copies(cluster));
    EXPECT_LT(volume_bytes(cluster) - before, 3 * 8 * kChunk * 5 / 4);
    expect_three_good_copies(cluster, versions);
  });
}

TEST(ThirdCopies, TheyStopAtFourFifthsAndComeBackWithTheRoom) {
  constexpr uint64_t kCapacity = 64 << 20;
  SimCluster cluster(6);
  limit_disks(cluster, kCapacity);
  cluster.run([&] {
    cluster.kill("s2");
    std::vector<Saved> saved = fill(cluster, 1 << 20);
    cluster.start("s2");
    cluster.loop().sleep_for(1min);
    EXPECT_GT(short_of_third_copy(cluster), 0);
    EXPECT_EQ(short_of_copies(cluster), 0);
    cluster.on("s2", [&](Client&) {
      const DiskSpace space = must(cluster.machine("s2").disk().space("volumes"));
      EXPECT_NEAR(100.0 * static_cast<double>(space.free) / kCapacity, 21, 2);
    });
    for (; saved.size() > 30; saved.pop_back())
      must(object::destroy(cluster.client().session.kernel(), saved.back().file.capability, kNever));
    ASSERT_TRUE(gets_third_copies(cluster));
    expect_three_good_copies(cluster, saved);
  });
}

TEST(ThirdCopies, TheyGiveWayToSaves) {
  constexpr uint64_t kCapacity = 64 << 20;
  SimCluster cluster(7);
  limit_disks(cluster, kCapacity);
  cluster.run([&] {
    std::vector<Saved> saved;
    for (uint64_t seed = 1000; saved.size() < 40; ++seed)
      saved.push_back(save(cluster.client(), seed, 1 << 20));
    ASSERT_TRUE(gets_third_copies(cluster));
    std::ranges::copy(fill(cluster, 1 << 20), std::back_inserter(saved));
    // With three copies of each, no more than 56 would fit. Logs and padding take some of the room for 84.
    EXPECT_GT(saved.size(), 70);
    EXPECT_EQ(short_of_copies(cluster), 0);
    EXPECT_GT(short_of_third_copy(cluster), 60);
    expect_two_good_copies(cluster, saved);
  });
}

TEST(ThirdCopies, ABlankDiskTakesNoneBeforeItHasItsOwnCopiesAgain) {
  SimCluster cluster(10);
  limit_disks(cluster, 64 << 20);
  cluster.run([&] {
    cluster.loop().sleep_for(1min);
    std::vector<Saved> saved = fill(cluster, 1 << 20);
    const int64_t own =
        std::ranges::count_if(
            saved,
            [&](const Saved& each) { return std::ranges::count(holders_of(cluster, each.file), "s1") > 0; })
        << 20;
    cluster.kill("s1");
    cluster.machine("s1").wipe_disk();
    // The leaders then find its room long before it is full again.
    cluster.world().network().link_bytes_per_second = 20'000'000;
    const int64_t before = cluster.world().total("file_third_copy_bytes_total");
    const int64_t moved_before = cluster.world().total("file_copies_moved_total");
    const auto expect_no_others = [&] {
      EXPECT_EQ(cluster.world().total("file_third_copy_bytes_total"), before);
      EXPECT_EQ(cluster.world().total("file_copies_moved_total"), moved_before);
    };
    cluster.start("s1");
    ASSERT_TRUE(
        cluster.eventually([&] { return cluster.world().total("file_bytes_restored_total") >= own; }));
    expect_no_others();
    ASSERT_TRUE(becomes_whole(cluster));
    // Chance may have left it under 80% full, and it then has room for more.
    if (own > (64 << 20) * 4 / 5) expect_no_others();
    expect_two_good_copies(cluster, saved);
  });
}

TEST(ThirdCopies, TheOnlyGoodCopyNeverGivesWay) {
  SimCluster cluster(8);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 * kChunk);
    ASSERT_TRUE(gets_third_copies(cluster));
    for (const std::string name : {"s1", "s2"}) cluster.machine(name).flip_disk_bits("volumes", 400);
    proto::Surplus surplus;
    surplus.set_server(cluster.config("s0").id);
    surplus.add_files(saved.file.capability.object);
    surplus.set_bytes(1);
    const auto drop = [&] {
      const Via via{cluster.client().deadline(), saved.file.capability.port};
      proto::LedgerStub ledger(cluster.client().session.kernel());
      return must(ledger.drop_surplus(cluster.keys().server_pass(), surplus, via)).bytes();
    };
    EXPECT_EQ(drop(), 0);
    EXPECT_TRUE(becomes(cluster, [&] { return drop() > 0; }));
    EXPECT_TRUE(has_two_good_copies(cluster, saved));
    surplus.set_server(cluster.config("s1").id);
    EXPECT_EQ(drop(), 0);
  });
}

TEST(ThirdCopies, AServerRetiresThoughItsThirdCopiesFitNowhere) {
  SimCluster cluster(9, {.servers = 4});
  limit_disks(cluster, 64 << 20);
  cluster.run([&] {
    std::vector<Saved> saved;
    while (saved.size() < 56) saved.push_back(save(cluster.client(), saved.size(), 1 << 20));
    cluster.loop().sleep_for(10s);
    EXPECT_OK(must(Admin::of(cluster.client())).set_server_state("s3", proto::ServerRecord::RETIRING));
    EXPECT_TRUE(becomes(cluster, [&] {
      return std::ranges::none_of(saved, [&](const Saved& one) {
        return std::ranges::count(holders_of(cluster, one.file), "s3") > 0;
      });
    }));
    expect_two_good_copies(cluster, saved);
  });
}

}  // namespace
}  // namespace wick::test
