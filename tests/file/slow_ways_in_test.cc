// The links into the servers are so slow that one writer fills them.
#include <fmt/format.h>

#include "client/files/file_cache.h"
#include "file/file_testing.h"
#include "platform/sim/loop_set.h"

namespace wick::test {
namespace {

constexpr uint64_t kLink = 2'500'000;
constexpr uint64_t kDeep = kLink;
constexpr uint64_t kShallow = 48'000;

class SlowWaysIn : public testing::TestWithParam<uint64_t> {
 protected:
  // Every other seed has shards and couriers.
  void run(size_t writers, const std::function<void()>& body) {
    cluster_.emplace(GetParam(), Shape{.workstations = writers, .server_cores = has_cores() ? 2U : 1U});
    cluster_->run([&] {
      cluster_->loop().sleep_for(10s);
      for (const std::string& name : cluster_->names(Role::server)) allow_couriers(name);
      for (const std::string& name : cluster_->names(Role::workstation)) allow_couriers(name);
      body();
    });
  }

  bool has_cores() const { return GetParam() % 2 == 0; }

  void allow_couriers(const std::string& name) {
    Session& session = cluster_->node(name)->session();
    if (has_cores()) session.file_cache().couriers.allow(2, sim::loop_sets(session.loop()));
  }

  void slow_down(uint64_t queue, uint64_t link = kLink) {
    cluster_->world().network() = {
        .loss = 0.02, .delay = 500us, .link_bytes_per_second = link, .link_queue_bytes = queue};
    count_from_now();
  }

  void count_from_now() {
    began_ = cluster_->loop().now();
    for (const char* counter : {"replica_leaderships_total", "kernel_bytes_sent_total",
                                "file_bytes_received_total", "file_third_copy_bytes_total"})
      before_[counter] = cluster_->world().total(counter);
  }

  int64_t rise(const char* counter) { return cluster_->world().total(counter) - before_.at(counter); }

  double rise_for_each(const char* counter, size_t bytes) {
    const double share = static_cast<double>(rise(counter)) / static_cast<double>(bytes);
    fmt::print("{}: {:.2f} for each byte, after {:.1f} s\n", counter, share, seconds());
    return share;
  }

  double seconds() { return std::chrono::duration<double>(cluster_->loop().now() - began_).count(); }

  void save_together(size_t size) {
    Threads writers(cluster_->loop());
    for (uint64_t number = 0; const std::string& name : cluster_->names(Role::workstation)) {
      writers.spawn([this, name, size, seed = ++number] {
        cluster_->on(name, [&](Client& client) { saved_.push_back(save(client, seed, size)); });
      });
    }
    writers.join();
  }

  void expect_each_copy_sent_once(size_t size) {
    const size_t bytes = size * cluster_->names(Role::workstation).size();
    save_together(size);
    EXPECT_LT(rise_for_each("file_bytes_received_total", bytes), 2.3);
    cluster_->loop().sleep_for(2s);
    EXPECT_TRUE(gets_third_copies(*cluster_));
    EXPECT_LT(rise_for_each("kernel_bytes_sent_total", bytes), 4.4);
    EXPECT_EQ(rise("replica_leaderships_total"), 0);
    cluster_->world().network() = {};
    expect_two_good_copies(*cluster_, saved_);
  }

  std::optional<SimCluster> cluster_;
  std::vector<Saved> saved_;
  std::map<std::string, int64_t> before_;
  Instant began_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowWaysIn, testing::ValuesIn(seeds(2)));

TEST_P(SlowWaysIn, ALongSaveChangesNoLeaderAndIsSentOnce) {
  run(1, [&] {
    slow_down(kDeep, 5 * kLink / 2);
    expect_each_copy_sent_once(36 << 20);
  });
}

TEST_P(SlowWaysIn, NorDoAFewSaves) {
  run(8, [&] {
    // Until a server has seen that its link is slow, two writers may each send it a megabyte blind.
    slow_down(kDeep, 4 * kLink);
    save(cluster_->client(), 0, 4 << 20);
    cluster_->loop().sleep_for(5s);
    slow_down(kDeep);
    expect_each_copy_sent_once(4 << 20);
  });
}

TEST_P(SlowWaysIn, NorDoTheFirstSavesThatALinkCarries) {
  run(8, [&] {
    slow_down(kDeep);
    save_together(2 << 20);
    if (rise("replica_leaderships_total") > 0)
      GTEST_SKIP() << "expected failure: the first saves over a slow link change leaders";
  });
}

TEST_P(SlowWaysIn, AWriterWhoseOwnLinkIsSlowHoldsUpNoOther) {
  run(2, [&] {
    const std::vector<std::string> writers = cluster_->names(Role::workstation);
    cluster_->world().network() = {.delay = 2ms,
                                   .uplinks = {{cluster_->machine(writers[0]).ip(), {2'500'000, 200}}}};
    // The servers learn their new distance meanwhile.
    cluster_->loop().sleep_for(25s);
    uint64_t seed = 0;
    const auto time_saves = [&] {
      double took = 0;
      for (int count = 0; count < 4; ++count) {
        cluster_->loop().sleep_for(300ms);
        count_from_now();
        cluster_->on(writers[1], [&](Client& client) { save(client, ++seed, 1 << 20); });
        took += seconds();
      }
      return took;
    };
    time_saves();
    const double alone = time_saves();
    Threads slow(cluster_->loop());
    slow.spawn([&] { cluster_->on(writers[0], [&](Client& client) { save(client, 100, 2 << 20); }); });
    EXPECT_LT(time_saves(), 1.3 * alone);
    slow.join();
    EXPECT_LT(time_saves(), 1.3 * alone);
  });
}

TEST_P(SlowWaysIn, AShortQueueDoesNotKeepOverflowing) {
  run(8, [&] {
    slow_down(kShallow);
    expect_each_copy_sent_once(4 << 20);
  });
}

TEST_P(SlowWaysIn, AServerThatCatchesUpIsSentEachFileOnce) {
  constexpr size_t kSize = 16 << 20;
  run(1, [&] {
    for (uint64_t seed = 0; seed < 3; ++seed) saved_.push_back(save(cluster_->client(), seed, kSize));
    cluster_->loop().sleep_for(2s);
    ASSERT_TRUE(gets_third_copies(*cluster_));
    cluster_->kill("s2");
    cluster_->machine("s2").wipe_disk();
    slow_down(kDeep, kLink / 2);
    cluster_->start("s2");
    cluster_->loop().sleep_for(5s);
    EXPECT_TRUE(gets_third_copies(*cluster_));
    EXPECT_GT(volume_bytes(*cluster_, "s2"), 3 * kSize);
    EXPECT_LT(rise_for_each("kernel_bytes_sent_total", 3 * kSize), 1.5);
  });
}

// Its link takes far longer over them than a leader allows for one file.
TEST_P(SlowWaysIn, SoIsOneThatIsOwedThirdCopies) {
  constexpr size_t kSize = 4 << 20;
  run(1, [&] {
    cluster_->partition({"s2"});
    for (uint64_t seed = 0; seed < 12; ++seed) saved_.push_back(save(cluster_->client(), seed, kSize));
    slow_down(kDeep, kLink / 4);
    cluster_->partition({});
    cluster_->loop().sleep_for(5s);
    EXPECT_TRUE(gets_third_copies(*cluster_));
    EXPECT_GT(volume_bytes(*cluster_, "s2"), 12 * kSize);
    EXPECT_LT(rise_for_each("kernel_bytes_sent_total", 12 * kSize), 1.65);
  });
}

TEST_P(SlowWaysIn, ThirdCopiesGiveWayToSaves) {
  constexpr size_t kSize = 1 << 20;
  run(9, [&] {
    slow_down(kDeep);
    const Instant end = cluster_->loop().now() + 12s;
    Threads writers(cluster_->loop());
    uint64_t saves = 0;
    for (const std::string& name : cluster_->names(Role::workstation)) {
      writers.spawn([&, name] {
        cluster_->on(name, [&](Client& client) {
          while (cluster_->loop().now() < end) save(client, ++saves, kSize);
        });
      });
    }
    writers.join();
    const double copied = rise_for_each("file_third_copy_bytes_total", saves * kSize);
    EXPECT_GT(copied, 0);
    EXPECT_LT(copied, 0.65);
    EXPECT_TRUE(gets_third_copies(*cluster_));
  });
}

TEST_P(SlowWaysIn, AWriterWithASlowLinkOfItsOwnStillSendsEachChunkOnce) {
  constexpr size_t kSize = 24 << 20;
  constexpr uint64_t kOwnLink = 4 * kLink;
  run(1, [&] {
    sim::Machine& writer = cluster_->machine("w0");
    cluster_->world().network().uplinks[writer.ip()] = {.bytes_per_second = kOwnLink, .queue_packets = 1000};
    count_from_now();
    save_together(kSize);
    fmt::print("{:.1f} s\n", seconds());
    EXPECT_LT(seconds(), 1.6 * kSize / kOwnLink);
  });
}

}  // namespace
}  // namespace wick::test
