// Seeded saves, edits, scrubs and retirements, among failed syncs, old disks, restarts and reboots.
// Afterwards the cluster must come to rest, and every copy that it counts must outlast a cold start with no
// help. Each seed draws only some kinds of fault, since with all of them one tends to undo another's harm.
#include "file/disk_rack.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr size_t kServers = 3;
constexpr int kSteps = 14;

enum class Fault : uint8_t {
  failed_syncs_of_volumes,
  failed_syncs_of_logs,
  old_disks,
  retirement,
  small_disk
};
constexpr uint64_t kKindsOfFault = 5;

class ColdFaults {
 public:
  explicit ColdFaults(uint64_t seed) : all_(seed, kServers, 1), random_(seed) {
    if (shares_a_machine_) cluster_.config("s1").machine = "s0";
    do {
      faults_.push_back(static_cast<Fault>(random_.below(kKindsOfFault)));
    } while (random_.chance(0.5));
  }

  void run() {
    SCOPED_TRACE("faults: " + testing::PrintToString(faults_));
    cluster_.run([&] {
      // Third copies hide many a loss, and an index is flushed only once it has much to list.
      if (random_.chance(0.5)) strike(Fault::small_disk);
      save_some();
      if (random_.chance(0.7)) save(cluster_.client(), random_.next(), 140 * kChunk);
      for (int step = 0; step < kSteps && !testing::Test::HasFailure(); ++step) {
        take_step();
        check_machines();
      }
      set_pool_full(false);
      check();
    });
  }

  // Small files share a volume that is written over zeros, and a third copy would hide their loss.
  void run_with_two_copies_of_small_files() {
    faults_ = {Fault::old_disks};
    sizes_ = {10'000, 40'000};
    cluster_.config("s1").machine = "s1";
    shares_a_machine_ = false;
    cluster_.run([&] {
      ASSERT_TRUE(all_.racks[2].becomes(0, proto::DiskState::WORKING));
      disk(2).set_capacity(1000);
      cluster_.loop().sleep_for(3s);
      all_.saved.push_back(save(cluster_.client(), random_.next(), 140 * kChunk));
      for (uint64_t visits = 1 + random_.below(2); visits > 0; --visits) {
        // An edit of a large file flushes the indexes, which are then ahead of the old disks.
        visit_old_disks([&] { edit_at(0); });
        if (random_.chance(0.5)) destroy_some();
      }
      check();
    });
  }

 private:
  sim::MemoryDisk& disk(size_t server) { return all_.racks[server].disk(bays_[server]); }

  void set_pool_full(bool full) {
    is_pool_full_ = full;
    for (size_t server = 0; server < kServers; ++server) disk(server).set_pool_full(full);
  }

  void save_some() {
    for (size_t bytes = 0; bytes < (3 << 20); bytes += all_.saved.back().data.size())
      all_.saved.push_back(save(cluster_.client(), random_.next(), sizes_[random_.below(sizes_.size())]));
  }

  void destroy_some() {
    std::erase_if(all_.saved, [&](const Saved& file) {
      if (&file == &all_.saved.front() || random_.chance(0.5)) return false;
      destroy(cluster_, file);
      return true;
    });
    cluster_.loop().sleep_for(1min);
  }

  void edit_at(size_t index) {
    all_.saved.push_back(edit(cluster_.client(), all_.saved[index], 0, "edited"));
  }
  void edit_one() { edit_at(random_.below(all_.saved.size())); }

  void visit_old_disks(const std::function<void()>& last_change) {
    const auto shelved = [&](size_t server) -> auto& { return all_.racks[server].disk(kSteps + 1); };
    save_some();
    for (size_t server = 0; server < kServers; ++server) disk(server).remember();
    save_some();
    last_change();
    cluster_.loop().sleep_for(3s);
    all_.restart(true, [&] {
      for (size_t server = 0; server < kServers; ++server) {
        shelved(server).copy(disk(server));
        disk(server).roll_back();
      }
    });
    cluster_.loop().sleep_for(15s);
    all_.restart(true, [&] {
      for (size_t server = 0; server < kServers; ++server) disk(server).copy(shelved(server));
    });
  }

  void replace_disk(size_t server) {
    DiskRack& rack = all_.racks[server];
    const size_t old = bays_[server]++;
    must(rack.add(bays_[server]));
    rack.begin_retiring(old);
    ASSERT_TRUE(rack.becomes(old, proto::DiskState::EMPTIED));
    rack.unlist(old);
  }

  // Nothing can be committed meanwhile, so whoever runs the cluster soon makes room, with or without a
  // restart.
  void fail_syncs_of_logs() {
    const auto set_full = [&](bool full) {
      for (const std::string& name : cluster_.names(Role::server))
        dynamic_cast<sim::MemoryDisk&>(cluster_.machine(name).disk())
            .set_pool_full(full && random_.chance(0.9));
    };
    set_full(true);
    const std::string data = random_bytes(random_.next(), 1 + random_.below(60'000));
    Client client = cluster_.client();
    client.timeout = 20ms * (1 << random_.below(6));
    if (const Result<File> file = Files(client).create(Bytes(data))) all_.saved.push_back({*file, data});
    random_.chance(0.7) ? all_.restart(random_.chance(0.3), [&] { set_full(false); }) : set_full(false);
    cluster_.loop().sleep_for(5s);
  }

  void strike(Fault fault) {
    if (fault == Fault::failed_syncs_of_volumes) set_pool_full(true);
    if (fault == Fault::failed_syncs_of_logs) fail_syncs_of_logs();
    if (fault == Fault::old_disks) visit_old_disks([&] { edit_one(); });
    if (fault == Fault::retirement) replace_disk(random_.below(2));
    if (fault == Fault::small_disk && all_.racks[2].becomes(0, proto::DiskState::WORKING)) {
      disk(2).set_capacity(all_.racks[2].stored(0) * (10 + random_.below(4)) / 10 + kChunk);
      cluster_.loop().sleep_for(static_cast<int64_t>(random_.below(60)) * 1s);
    }
  }

  void take_step() {
    const uint64_t kind = is_pool_full_ ? random_.below(5) : 1 + random_.below(10);
    if (kind == 0) set_pool_full(false);
    if (kind > 6) strike(faults_[random_.below(faults_.size())]);
    // While no save fits, people mostly remove files.
    if (kind == 1 || (is_pool_full_ && random_.chance(0.5))) destroy_some();
    if (kind == 2) all_.restart(false, [&] { set_pool_full(false); });
    if (kind == 3) all_.restart(true);
    if (kind == 4) {
      EXPECT_TRUE(scrub(cluster_));
    }
    if (kind == 5) save_some();
    if (kind == 6) edit_one();
    cluster_.loop().sleep_for(static_cast<int64_t>(random_.below(15)) * 1s);
  }

  void check_machines() {
    for (size_t index = 0; shares_a_machine_ && index < all_.saved.size(); ++index) {
      const File& file = all_.saved[index].file;
      if (std::ranges::count(holders_of(cluster_, file), "s2") > 0) {
        spread_.insert(file.capability.object);
      } else {
        ASSERT_FALSE(spread_.contains(file.capability.object)) << "a file is left on one machine";
      }
    }
  }

  void check() {
    ASSERT_TRUE(becomes_whole(cluster_));
    const auto rests = [&] {
      const int64_t before = all_.count("file_volume_syncs_total");
      cluster_.loop().sleep_for(45s);
      return all_.count("file_volume_syncs_total") == before;
    };
    EXPECT_TRUE(becomes(cluster_, rests, 8min));
    const int64_t restored = all_.count("file_bytes_restored_total");
    all_.restart(true);
    ASSERT_TRUE(becomes_whole(cluster_));
    EXPECT_EQ(all_.count("file_bytes_restored_total"), restored);
    EXPECT_EQ(all_.count("replica_damaged_logs_total"), 0);
    expect_two_good_copies(cluster_, all_.saved);
    check_machines();
  }

  Racked all_;
  SimCluster& cluster_ = all_.cluster;
  Random random_;
  bool shares_a_machine_ = random_.chance(0.5);
  bool is_pool_full_ = false;
  std::array<size_t, kServers> bays_{};
  std::vector<Fault> faults_;
  std::vector<size_t> sizes_ = {40'000, 200'000, 2 * kChunk + 9};
  std::set<uint64_t> spread_;  // The files that have been on two machines.
};

TEST(ColdFaults, EveryCountedCopyOutlastsAColdStart) {
  for (const uint64_t seed : seeds(2)) {
    SCOPED_TRACE(seed);
    ColdFaults(seed).run();
  }
}

TEST(ColdFaults, SoDoTheOnlyTwoCopiesOfSmallFiles) {
  for (const uint64_t seed : seeds(2)) {
    SCOPED_TRACE(seed);
    ColdFaults(seed).run_with_two_copies_of_small_files();
  }
}

}  // namespace
}  // namespace wick::test
