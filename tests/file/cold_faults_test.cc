// Seeded saves, edits, scrubs and retirements, among failed syncs, old disks, restarts and reboots.
// Afterwards the cluster must come to rest, and every copy that it counts must outlast a cold start with no
// help.
#include "file/disk_rack.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr size_t kServers = 3;
constexpr int kSteps = 14;

class ColdFaults {
 public:
  explicit ColdFaults(uint64_t seed) : all_(seed, kServers, 1), random_(seed) {
    if (shares_a_machine_) cluster_.config("s1").machine = "s0";
  }

  void run() {
    cluster_.run([&] {
      save_some();
      for (int step = 0; step < kSteps; ++step) take_step();
      set_pool_full(false);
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
    const size_t size = std::array<size_t, 3>{40'000, 200'000, 2 * kChunk + 9}[random_.below(3)];
    for (size_t bytes = 0; bytes < (3 << 20); bytes += size)
      all_.saved.push_back(save(cluster_.client(), random_.next(), size));
  }

  void destroy_some() {
    std::erase_if(all_.saved, [&](const Saved& file) {
      if (&file == &all_.saved.front() || random_.chance(0.5)) return false;
      destroy(cluster_, file);
      return true;
    });
    cluster_.loop().sleep_for(1min);
  }

  void edit_one() {
    all_.saved.push_back(edit(cluster_.client(), all_.saved[random_.below(all_.saved.size())], 0, "edited"));
  }

  void visit_old_disks() {
    const auto shelved = [&](size_t server) -> auto& { return all_.racks[server].disk(kSteps + 1); };
    for (size_t server = 0; server < kServers; ++server) disk(server).remember();
    save_some();
    edit_one();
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

  void take_step() {
    const uint64_t kind = random_.below(is_pool_full_ ? 5 : 11);
    if (kind == 0 || kind >= 10) set_pool_full(!is_pool_full_);
    // While no save fits, people mostly remove files.
    if (kind == 1 || (is_pool_full_ && random_.chance(0.5))) destroy_some();
    if (kind == 2) all_.restart(false, [&] { set_pool_full(false); });
    if (kind == 3) all_.restart(true);
    if (kind == 4) {
      EXPECT_TRUE(scrub(cluster_));
    }
    if (kind == 5) save_some();
    if (kind == 6) edit_one();
    if (kind == 7) visit_old_disks();
    if (kind == 8) replace_disk(random_.below(2));
    if (kind == 9 && all_.racks[2].becomes(0, proto::DiskState::WORKING))
      disk(2).set_capacity(all_.racks[2].stored(0) * 6 / 5 + kChunk);
    cluster_.loop().sleep_for(static_cast<int64_t>(random_.below(15)) * 1s);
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
    expect_two_good_copies(cluster_, all_.saved);
    for (const Saved& file : all_.saved) {
      EXPECT_TRUE(!shares_a_machine_ || all_.count("file_third_copies_dropped_total") == 0 ||
                  std::ranges::count(holders_of(cluster_, file.file), "s2") > 0);
    }
  }

  Racked all_;
  SimCluster& cluster_ = all_.cluster;
  Random random_;
  bool shares_a_machine_ = random_.chance(0.3);
  bool is_pool_full_ = false;
  std::array<size_t, kServers> bays_{};
};

TEST(ColdFaults, EveryCountedCopyOutlastsAColdStart) {
  for (const uint64_t seed : seeds(2)) {
    SCOPED_TRACE(seed);
    ColdFaults(seed).run();
  }
}

}  // namespace
}  // namespace wick::test
