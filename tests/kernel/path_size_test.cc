// Paths whose MTU differs or changes. Larger packets vanish, and nobody is told.
#include "kernel/rig.h"

namespace wick::testing {
namespace {

constexpr size_t kPiece = 256 << 10;

class PathSizes : public ::testing::Test {
 protected:
  void run(double loss, const std::function<void()>& script) {
    network() = {.loss = loss, .delay = 500us, .mtu = 9000};
    server_ = &rig_.add_server();
    rig_.add_client({address_of(*server_)}, [&](Client& client) {
      client_ = &client;
      script();
    });
    rig_.run();
    rig_.check_promise();
  }

  // Gives the time of the slowest call.
  Duration echo(int calls, size_t size = kPiece) {
    Duration slowest{};
    for (int call = 0; call < calls; ++call) {
      const Instant began = rig_.now();
      EXPECT_TRUE(rig_.logged_call(*client_, 30s, size));
      slowest = std::max(slowest, rig_.now() - began);
    }
    return slowest;
  }

  // Acknowledgements are among them, so the mean is somewhat below the size of a full one.
  double mean_datagram_into(sim::Machine& machine) {
    const int64_t& bytes = machine.loop().counter("kernel_bytes_received_total");
    const int64_t& packets = machine.loop().counter("kernel_packets_received_total");
    const std::pair before(bytes, packets);
    echo(20);
    return static_cast<double>(bytes - before.first) / static_cast<double>(packets - before.second);
  }

  sim::Network& network() const { return rig_.world->network(); }
  int64_t shrinks() const { return rig_.world->total("kernel_path_shrinks_total"); }

  Rig rig_;
  sim::Machine* server_ = nullptr;
  Client* client_ = nullptr;
};

TEST_F(PathSizes, AreFoundAgainWhenTheyGrow) {
  run(0.02, [&] {
    for (const size_t mtu : {1280, 1420, 1500, 4000, 8950, 9000}) {
      network().mtu = mtu;
      rig_.sleep(61s);
      EXPECT_LT(echo(60), 15ms) << mtu;
      EXPECT_GT(mean_datagram_into(*server_), (mtu > 1500 ? 0.7 : 0.88) * static_cast<double>(mtu));
    }
    EXPECT_EQ(shrinks(), 0);
  });
}

TEST_F(PathSizes, AreFoundForEachDirection) {
  run(0, [&] {
    network().mtu_into[server_->ip()] = 1280;
    EXPECT_LT(echo(60), 5ms);
    EXPECT_GT(mean_datagram_into(*client_->machine), 6000);
    EXPECT_EQ(server_->loop().counter("kernel_retransmissions_total"), 0);
  });
}

TEST_F(PathSizes, ThatShrinkCostAFewRoundTrips) {
  run(0.02, [&] {
    for (const size_t size : {1300, 4 << 10, 16 << 10, 64 << 10, 1 << 20}) {
      network().mtu = 9000;
      rig_.sleep(61s);
      echo(40);
      rig_.sleep(61s);
      ASSERT_GT(mean_datagram_into(*server_), 3000);
      const int64_t before = shrinks();
      network().mtu = 1280;
      EXPECT_LT(echo(10, size), 25ms) << size;
      EXPECT_EQ(shrinks(), before + 2) << size;
    }
  });
}

TEST_F(PathSizes, ThatKeepChangingUnderManyCallsSpoilNone) {
  run(0.05, [&] {
    network().reorder = network().duplicate = 0.02;
    Loop& loop = client_->kernel->loop();
    Threads changer(loop);
    changer.spawn([&] {
      for (;; loop.sleep_for(100ms))
        network().mtu = loop.random_below(2) == 0 ? 9000 : 1280 + loop.random_below(4000);
    });
    Threads callers(loop);
    for (int caller = 0; caller < 8; ++caller) {
      callers.spawn([&] {
        // How soon the path has narrowed three times is chance.
        for (int call = 0; call < 600 || (call < 3000 && shrinks() <= 2); ++call)
          EXPECT_LT(echo(1, loop.random_below(2000 << loop.random_below(8))), 200ms);
      });
    }
    callers.join();
    EXPECT_GT(shrinks(), 2);
  });
}

TEST_F(PathSizes, AShortMessageOvertakesManyLongerOnes) {
  run(0, [&] {
    network().link_bytes_per_second = 100'000'000;
    Threads readers(client_->kernel->loop());
    for (int reader = 0; reader < 200; ++reader) readers.spawn([&] { echo(5, 60 << 10); });
    rig_.sleep(50ms);
    EXPECT_LT(echo(50, 4 << 10), 20ms);
    readers.join();
  });
}

}  // namespace
}  // namespace wick::testing
