// Copies come back by themselves, whatever happens to one server's disk.
#include "client/connect/admin.h"
#include "file/file_testing.h"
#include "protocol/file.pb.h"
#include "protocol/record.h"
#include "servers/catalogue/file_table.h"

namespace wick::test {
namespace {

void set_state(SimCluster& cluster, const std::string& server, proto::ServerRecord::State state) {
  EXPECT_OK(must(Admin::of(cluster.client())).set_server_state(server, state));
}

uint64_t files_on(SimCluster& cluster, const std::string& server) {
  uint64_t count = UINT64_MAX;
  cluster.on("s0", [&](Client& client) {
    count = must(cluster.server("s0")->files().files_placed_on(cluster.config(server).id, client.deadline()));
  });
  return count;
}

TEST(Repair, AnEmptyOrOldDiskIsFilledAgain) {
  for (const bool wiped : {true, false}) {
    SimCluster cluster(1);
    cluster.run([&] {
      std::vector<Saved> saved = save_mixture(cluster.client(), 10);
      cluster.machine("s1").remember_disk();
      std::ranges::copy(save_mixture(cluster.client(), 20), std::back_inserter(saved));
      cluster.kill("s1");
      wiped ? cluster.machine("s1").wipe_disk() : cluster.machine("s1").roll_back_disk();
      cluster.start("s1");
      Fresh cold(cluster);
      for (const Saved& one : saved) EXPECT_TRUE(reads_as(cold.client(), one.file, one.data));
      ASSERT_TRUE(becomes_whole(cluster));
      expect_two_good_copies(cluster, saved);
    });
  }
}

// The holder has passed its first audit by the time the commit comes.
void commit_after_wiping_a_holder(bool holder_stays) {
  SimCluster cluster(9, {.servers = 5});
  cluster.run([&] {
    const std::string data = random_bytes(1, 3 * kChunk);
    const auto draft = Files(cluster.client()).draft();
    must(draft->write(0, data));
    const Upload upload = must(draft->upload());
    const auto proof = parse_record<proto::UploadProof>(upload.proof);
    const std::string holder = cluster.names(Role::server).at(proof.receipts(0).server() - 1);
    cluster.kill(holder);
    cluster.machine(holder).wipe_disk();
    cluster.machine(holder).jump_wall_clock(-48h);
    cluster.start(holder);
    ASSERT_TRUE(cluster.wait_until_serving() && becomes_whole(cluster));
    if (!holder_stays) {
      cluster.kill(holder);
      cluster.loop().sleep_for(2s);
    }
    const Saved saved{must(Files(cluster.client()).commit(upload)), data};
    EXPECT_TRUE(has_two_good_copies(cluster, saved));
    EXPECT_EQ(cluster.world().total("file_receipts_renewed_total"), 1);
  });
}

TEST(Repair, NoSaveFailsJustAfterServersStartWithTheirClocksSetBack) {
  SimCluster cluster(9);
  cluster.run([&] {
    save(cluster.client(), 1, kChunk);
    cluster.loop().sleep_for(1min);
    for (const std::string& name : cluster.names(Role::server)) {
      cluster.kill(name);
      cluster.machine(name).jump_wall_clock(-48h);
    }
    // Its first audit fails for want of leaders, and the saves come before its second.
    cluster.start("s0");
    cluster.loop().sleep_for(5s);
    cluster.start("s1");
    cluster.start("s2");
    EXPECT_OK(parallel_for(cluster.loop(), 200, 200, [&](size_t index) -> Result<void> {
      cluster.loop().sleep_for(static_cast<int>(index) * 10ms);
      WICK_TRY(Files(cluster.client()).create(Bytes(random_bytes(index, 40'000))));
      return {};
    }));
  });
}

TEST(Repair, AHolderWipedAfterItsReceiptHasTheBytesAgainBeforeTheCommit) {
  commit_after_wiping_a_holder(true);
}

TEST(Repair, AHolderWipedAfterItsReceiptAndThenLostIsReplaced) { commit_after_wiping_a_holder(false); }

TEST(Repair, ADamagedDiskIsNotCalledWholeUntilItIsMended) {
  SimCluster cluster(4);
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 30);
    cluster.loop().sleep_for(1s);
    cluster.kill("s2");
    cluster.machine("s2").flip_disk_bits("volumes", 25);
    cluster.start("s2");
    ASSERT_TRUE(becomes_whole(cluster));
    cluster.kill("s1");
    cluster.machine("s1").wipe_disk();
    cluster.start("s1");
    ASSERT_TRUE(becomes_whole(cluster));
    expect_two_good_copies(cluster, saved);
  });
}

TEST(Repair, AFileIsNotCalledCorruptWhileItsGoodCopyIsOutOfReach) {
  SimCluster cluster(4, {.servers = 5});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, kChunk);
    const std::vector<std::string> holders = holders_of(cluster, saved.file);
    cluster.kill(holders[0]);
    cluster.kill(holders[1]);
    cluster.machine(holders[1]).wipe_disk();
    cluster.start(holders[1]);
    cluster.loop().sleep_for(5s);
    const Result<Bytes> read = Fresh(cluster).files().read(saved.file, 0, kChunk);
    EXPECT_TRUE(failed_with(read, Code::unavailable) || failed_with(read, Code::timeout))
        << outcome_text(read);
    cluster.start(holders[0]);
    EXPECT_TRUE(reads_as(Fresh(cluster).client(), saved.file, saved.data));
  });
}

TEST(Repair, EveryServerLosingPowerLosesNothing) {
  for (const uint64_t seed : seeds(3)) {
    SimCluster cluster(seed);
    cluster.run([&] {
      const std::vector<Saved> saved = save_mixture(cluster.client(), 20);
      for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).lose_power();
      for (const std::string& name : cluster.names(Role::server)) cluster.start(name);
      ASSERT_TRUE(becomes_whole(cluster));
      expect_two_good_copies(cluster, saved);
      EXPECT_EQ(cluster.world().total("file_bytes_restored_total"), 0);
    });
  }
}

TEST(Repair, ACarriedFileIsReadableUntilAndAfterItReachesItsHolders) {
  for (const uint64_t seed : seeds(4)) {
    SimCluster cluster(seed);
    cluster.run([&] {
      cluster.loop().sleep_for(3s);
      const Saved saved = save(cluster.client(), seed, 4096);
      ASSERT_EQ(cluster.world().total("files_carried_total"), 1);
      for (const std::string& name : cluster.names(Role::server)) {
        cluster.machine(name).lose_power();
        EXPECT_OK(cluster.machine(name).disk().remove("volumes"));
        cluster.start(name);
      }
      EXPECT_TRUE(reads_as(Fresh(cluster).client(), saved.file, saved.data));
      cluster.loop().sleep_for(5s);
      EXPECT_TRUE(has_two_good_copies(cluster, saved));
    });
  }
}

TEST(Repair, ReceiptsForAnotherBlobNeverChangeAFilesHolders) {
  SimCluster cluster(1);
  cluster.run([&] {
    cluster.loop().sleep_for(3s);
    const Saved saved = save(cluster.client(), 1, 4096);
    const uint64_t file = saved.file.capability.object;
    const std::string leader = cluster.leader(group_of(file));
    const std::string other_blob(sizeof(files::BlobId), 'x');
    cluster.on(leader, [&](Client& client) {
      Group& group = cluster.server(leader)->context().replicas.group(group_of(file));
      const auto record = [&] {
        return must(group.query([&](View& view) { return files::read_record(view, file); }));
      };
      ASSERT_TRUE(record().carried());
      proto::CatalogueCommand command;
      proto::Settlement::File& settled = *command.mutable_settle()->add_files();
      settled.set_file(file);
      settled.set_blob(other_blob);
      for (const ServerId server : {77, 78}) settled.add_receipts()->set_server(server);
      EXPECT_OK(files::commit_to_catalogue(group, command));

      client.session.loop().sleep_for(1s);
      const files::Places places = must(files::Content::parse(record().content())).places;
      EXPECT_NE(places[0], 77);
      proto::CopyMove& move = *command.mutable_move();
      move.set_file(file);
      move.set_blob(other_blob);
      move.set_from(places[0]);
      move.mutable_to()->set_server(79);
      EXPECT_CODE(files::commit_to_catalogue(group, command), Code::version_conflict);
    });
    EXPECT_TRUE(has_two_good_copies(cluster, saved));
  });
}

TEST(Repair, ScrubbingMendsFlippedBitsThatNobodyReads) {
  SimCluster cluster(2);
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 30);
    cluster.machine("s2").flip_disk_bits("volumes", 25);
    cluster.loop().sleep_for(1min);
    EXPECT_GT(cluster.world().total("file_blobs_mended_total"), 0);
    expect_two_good_copies(cluster, saved);
  });
}

TEST(Repair, AReaderGetsTheGoodCopyOrAnErrorAndReportsTheBadOne) {
  SimCluster cluster(3);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 * kChunk);
    const std::vector<std::string> holders = holders_of(cluster, saved.file);
    cluster.machine(holders[0]).flip_disk_bits("volumes", 200);
    EXPECT_TRUE(reads_as(Fresh(cluster).client(), saved.file, saved.data));
    cluster.loop().sleep_for(200ms);
    EXPECT_TRUE(has_two_good_copies(cluster, saved));

    for (const std::string& holder : holders) cluster.machine(holder).flip_disk_bits("volumes", 400);
    EXPECT_CODE(Fresh(cluster).files().read(saved.file, 0, SIZE_MAX), Code::corrupt);
    EXPECT_TRUE(becomes(cluster, [&] { return short_of_copies(cluster) > 0; }));
  });
}

TEST(Repair, TryingToMendADestroyedFileDoesNotKeepIt) {
  SimCluster cluster(1, {.servers = 3});
  cluster.run([&] {
    const Client& client = cluster.client();
    const Saved saved = save(client, 1, 4 * kChunk);
    ASSERT_TRUE(gets_third_copies(cluster));
    // Every copy loses the same chunk, and keeps the tree that leads to it.
    for (const std::string& name : cluster.names(Role::server)) {
      cluster.on(name, [&](Client&) {
        Disk& disk = cluster.machine(name).disk();
        for (const std::string& volume : must(disk.list("volumes"))) {
          const auto file = must(disk.open_file("volumes/" + volume));
          const size_t at = must(file->read(0, file->size())).view().find(saved.data.substr(0, 64));
          const std::vector<Bytes> junk{Bytes(std::string(64, 'x'))};
          if (at != std::string_view::npos) must(file->write(at, junk, true));
        }
      });
    }
    ASSERT_TRUE(becomes(cluster, [&] { return short_of_copies(cluster) == 3; }));

    must(object::destroy(client.session.kernel(), saved.file.capability, client.deadline()));
    EXPECT_TRUE(becomes_whole(cluster));
  });
}

TEST(Repair, ADamagedIndexIsRebuiltFromTheVolumes) {
  SimCluster cluster(4);
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 30);
    cluster.machine("s0").flip_disk_bits("holdings", 20);
    EXPECT_TRUE(becomes(cluster, [&] { return cluster.world().total("file_index_rebuilds_total") > 0; }));
    ASSERT_TRUE(becomes_whole(cluster));
    expect_two_good_copies(cluster, saved);
    EXPECT_EQ(cluster.world().total("file_bytes_restored_total"), 0);
  });
}

TEST(Repair, ALostServersCopiesAreMadeAgainAndOldEntriesStillRead) {
  SimCluster cluster(5, {.servers = 5, .settings = {.repair_after = 10s}});
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 40);
    ASSERT_TRUE(gets_third_copies(cluster));
    for (const std::string lost : {"s3", "s4"}) {
      cluster.kill(lost);
      cluster.loop().sleep_for(3s);
      const uint64_t placed = files_on(cluster, lost);
      EXPECT_GT(placed, 0);
      EXPECT_EQ(short_of_third_copy(cluster), placed);
      ASSERT_TRUE(gets_third_copies(cluster));
      EXPECT_EQ(files_on(cluster, lost), 0);
    }
    expect_two_good_copies(cluster, saved);
    Fresh cold(cluster);
    for (const Saved& one : saved) EXPECT_TRUE(reads_as(cold.client(), one.file, one.data));
  });
}

TEST(Repair, ARetiringServerIsEmptied) {
  SimCluster cluster(6, {.servers = 4});
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 40);
    set_state(cluster, "s3", proto::ServerRecord::RETIRING);
    EXPECT_TRUE(becomes(cluster, [&] { return files_on(cluster, "s3") == 0; }, 20s));
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster, "s3") == 0; }));
    expect_two_good_copies(cluster, saved);
  });
}

TEST(Repair, ANewServerGetsItsShare) {
  SimCluster cluster(7);
  cluster.run([&] {
    std::vector<Saved> saved;
    saved.reserve(400);
    for (uint64_t index = 0; index < 400; ++index) saved.push_back(save(cluster.client(), index, 120'000));
    EXPECT_EQ(cluster.world().total("file_copies_moved_total"), 0);
    const std::string added = cluster.add(Role::server);
    must(must(Admin::of(cluster.client())).add_server(cluster.config(added).server_record()));
    cluster.start(added);
    EXPECT_TRUE(becomes(cluster, [&] { return files_on(cluster, added) > 170; }));
    cluster.loop().sleep_for(2min);
    EXPECT_LT(cluster.world().total("file_copies_moved_total"), 260);
    expect_two_good_copies(cluster, saved);
  });
}

TEST(Repair, ANearlyEmptyClusterIsLeftUneven) {
  SimCluster cluster(10, {.servers = 5});
  cluster.run([&] {
    save(cluster.client(), 1, 50 << 20);
    save_mixture(cluster.client(), 100);
    cluster.loop().sleep_for(1min);
    EXPECT_EQ(cluster.world().total("file_copies_moved_total"), 0);
  });
}

TEST(Repair, AServerThatMissedManySavesGetsItsShare) {
  SimCluster cluster(11);
  for (const std::string& name : cluster.names(Role::server))
    cluster.machine(name).set_disk_capacity(1 << 30);
  cluster.run([&] {
    cluster.kill("s2");
    for (uint64_t index = 0; index < 400; ++index) save(cluster.client(), index, 120'000);
    cluster.start("s2");
    EXPECT_TRUE(becomes(cluster, [&] { return files_on(cluster, "s2") > 200; }));
  });
}

TEST(Repair, CopiesAreOnDifferentMachinesWhereThereIsAChoice) {
  SimCluster cluster(8, {.servers = 6, .settings = {.repair_after = 5s}});
  for (int index = 0; index < 6; ++index)
    cluster.config("s" + std::to_string(index)).machine = std::to_string(index / 2);
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 30);
    const auto expect_apart = [&] {
      for (const Saved& one : saved) {
        std::set<std::string> machines;
        const std::vector<std::string> holders = holders_of(cluster, one.file);
        for (const std::string& holder : holders) machines.insert(cluster.config(holder).machine);
        EXPECT_EQ(machines.size(), holders.size());
      }
    };
    expect_apart();
    ASSERT_TRUE(gets_third_copies(cluster));
    expect_apart();
    cluster.kill("s3");
    EXPECT_TRUE(becomes(cluster, [&] { return files_on(cluster, "s3") == 0; }));
    expect_apart();
  });
}

}  // namespace
}  // namespace wick::test
