// Promise 2 under random faults: while clients save, read and destroy, servers are killed, paused, cut off
// and powered down, clocks jump, and one disk at a time is wiped, rolled back or damaged. No read may give
// wrong bytes, every saved file must end with two good copies, and all other space must come back.
#include <map>

#include "file/file_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

class Ordeal {
 public:
  Ordeal(SimCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  void run() {
    cluster_.world().network() = {.loss = 0.02, .duplicate = 0.01, .reorder = 0.01};
    Threads clients(loop_);
    for (int count = 0; count < 3; ++count) clients.spawn([this] { use_files(); });
    for (int round = 0; round < 8; ++round) {
      loop_.sleep_for(random_time(8s));
      random_.chance(0.3) ? harm_a_disk() : interrupt_servers();
    }
    stopping_ = true;
    clients.join();

    loop_.sleep_for(1min);
    ASSERT_TRUE(gets_third_copies(cluster_));
    EXPECT_GT(saves_, 10);
    for (const auto& [number, saved] : saved_) {
      EXPECT_TRUE(has_two_good_copies(cluster_, *saved));
      if (!doubtful_) destroy(cluster_.client(), saved->file);
    }
    if (!doubtful_) {
      EXPECT_TRUE(becomes(cluster_, [&] { return volume_bytes(cluster_) == 0; }, 15min));
    }
  }

 private:
  Duration random_time(Duration most) { return Duration(random_.below(most.count())); }

  void use_files() {
    Fresh own(cluster_, {.file_cache_bytes = 2 * kChunk, .draft_bytes = 4 * kChunk});
    own.client().timeout = 1min;
    while (!stopping_) {
      loop_.sleep_for(random_time(3s));
      const auto chosen = saved_.lower_bound(random_.next());
      if (chosen == saved_.end() || random_.chance(0.45)) {
        create(own.client());
        continue;
      }
      const auto [number, saved] = *chosen;
      if (random_.chance(0.5)) {
        saved_.erase(number);
        destroy(own.client(), saved->file);
      } else if (const Result<Bytes> read = own.files().read(saved->file, 0, SIZE_MAX)) {
        EXPECT_TRUE(read->view() == saved->data);
      } else if (saved_.contains(number)) {
        // It may have found one copy damaged and the other out of reach, but the file must not seem gone.
        const Code code = read.error().code;
        EXPECT_TRUE(code == Code::timeout || code == Code::unavailable || code == Code::corrupt)
            << outcome_text(read);
      }
    }
  }

  void create(const Client& client) {
    const std::string data =
        random_bytes(random_.next(), random_.below(random_.chance(0.1) ? 10 * kChunk : 60'000));
    const Result<File> file = Files(client).create(Bytes(data));
    if (file) {
      saved_[random_.next()] = std::make_shared<Saved>(*file, data);
      ++saves_;
    }
    doubtful_ |= !file && file.error().code == Code::outcome_unknown;
  }

  void destroy(const Client& client, const File& file) {
    doubtful_ |= !object::destroy(client.session.kernel(), file.capability, client.deadline());
  }

  void interrupt_servers() {
    std::vector<std::string> victims = cluster_.names(Role::server);
    const std::string one = victims[random_.below(victims.size())];
    if (random_.chance(0.8))
      std::erase_if(victims, [&](const std::string& name) { return name != one && random_.chance(0.8); });
    const uint64_t kind = random_.below(5);
    const Duration length = random_time(random_.chance(0.25) ? 50s : 6s);
    if (kind == 0) cluster_.partition(victims, random_.chance(0.3));
    for (const std::string& name : victims) {
      sim::Machine& machine = cluster_.machine(name);
      if (random_.chance(0.3)) machine.jump_wall_clock(random_time(48h) - 24h);
      if (kind == 1) machine.kill();
      if (kind == 2) machine.lose_power();
      if (kind == 3) machine.pause();
      if (kind == 4) machine.stall_disk(length);
    }
    loop_.sleep_for(length);
    cluster_.world().heal();
    for (const std::string& name : victims) {
      if (kind == 3) cluster_.machine(name).resume();
      cluster_.start(name);
    }
  }

  // Two copies bear the loss of one disk at a time, so this waits for them before and after.
  void harm_a_disk() {
    ASSERT_TRUE(becomes_whole(cluster_));
    const std::vector<std::string> servers = cluster_.names(Role::server);
    const std::string& name = servers[random_.below(servers.size())];
    sim::Machine& machine = cluster_.machine(name);
    machine.remember_disk();
    loop_.sleep_for(random_time(20s));
    const uint64_t kind = random_.below(4);
    if (kind < 2 || random_.chance(0.5)) machine.lose_power();
    if (kind == 0) machine.wipe_disk();
    if (kind == 1) machine.roll_back_disk();
    if (kind >= 2) machine.flip_disk_bits(kind == 2 ? "volumes" : "holdings", 10);
    cluster_.start(name);
    // Long enough for a scrub, and for the commit of any upload that the old disk gave a receipt for.
    loop_.sleep_for(55s);
    ASSERT_TRUE(becomes_whole(cluster_));
  }

  SimCluster& cluster_;
  Loop& loop_ = cluster_.loop();
  Random random_;
  std::map<uint64_t, std::shared_ptr<Saved>> saved_;
  int saves_ = 0;
  bool doubtful_ = false;  // A file may exist that the test does not know of.
  bool stopping_ = false;
};

TEST(RandomFaults, SavedFilesStaySavedAndNothingElseDoes) {
  for (const uint64_t seed : seeds(3)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 3 + seed % 3, .workstations = 0, .settings = {.repair_after = 4s}});
    cluster.run([&] { Ordeal(cluster, seed).run(); }, 2h);
  }
}

}  // namespace
}  // namespace wick::test
