// Overload and bulk, in virtual time: these check the control laws, not this machine's speed.
#include <algorithm>

#include "kernel/rig.h"

namespace wick::testing {
namespace {

Serving sink() {
  return {[](auto&&...) { return Message{}; }};
}

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

TEST(Load, AServerOfferedThreeTimesItsCapacityKeepsServingAndRecovers) {
  Rig rig;
  Serving serving{[](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    loop.sleep_for(500us);
    return request.message;
  }};
  serving.threads = 1;
  const Address server = address_of(rig.add_server(serving));
  for (int i = 0; i < 20; ++i) {
    rig.add_client({server}, [&](Client& client) {
      Loop& loop = client.kernel->loop();
      Threads threads(loop);
      for (int call = 0; call < 900; ++call) {
        threads.spawn([&] { std::ignore = rig.logged_call(client, 500ms); });
        loop.sleep_for(Duration(loop.random_below(6'666'666)));
      }
      threads.join();
      loop.sleep_for(500ms);
      EXPECT_TRUE(rig.logged_call(client, 20ms));
    });
  }
  rig.run([&] {
    rig.sleep(1s);
    const int before = rig.successes;
    rig.sleep(1500ms);
    EXPECT_GT(rig.successes - before, 0.8 * 3000);
  });
  rig.check_promise();
  // The excess waits at the clients, so most of it is never even refused.
  EXPECT_GT(rig.world->total("kernel_calls_held_total"), rig.errors[Code::timeout] / 2);
  EXPECT_GT(rig.errors[Code::timeout], 0);
  EXPECT_LT(rig.world->total("kernel_busy_replies_total"), rig.errors[Code::timeout] / 2);
}

TEST(Load, CallsSharePacketsWhileThePathIsBackedUp) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    ASSERT_TRUE(client.call("open"));
    rig.world->network().delay = 10ms;
    Threads threads(loop);
    for (int i = 0; i < 500; ++i, loop.sleep_for(2ms)) {
      // Some give up while they are still being held, which is then a definite error.
      threads.spawn([&, i] { std::ignore = rig.logged_call(client, i % 10 == 0 ? 1ms : 100ms); });
    }
    threads.join();
    EXPECT_LT(loop.counter("kernel_packets_sent_total"), 250);
  });
  rig.run();
  rig.check_promise();
  EXPECT_EQ(rig.successes, 450);
  EXPECT_GT(rig.errors[Code::timeout], 0);
}

TEST(Load, ChannelsThatAreSeldomUsedLearnFromEachOtherThatTheNetworkIsSlow) {
  Rig rig;
  std::vector<std::pair<Port, Address>> servers;
  for (uint8_t number = 1; number <= 12; ++number) {
    const PortKey key = PortKey::from_secret({0, number});
    servers.emplace_back(key.port, address_of(rig.add_server({.key = key})));
  }
  rig.add_client({}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    for (const auto& [port, address] : servers) client.kernel->hint(port, address);
    for (size_t call = 0; call < 600; ++call, loop.sleep_for(10ms)) {
      if (call == servers.size()) rig.world->network().delay = 4ms;
      EXPECT_TRUE(client.call("x", Resend::harmless, 1s, {}, servers[call % servers.size()].first));
    }
    EXPECT_LT(loop.counter("kernel_retransmissions_total"), 30);
  });
  rig.run();
}

TEST(Load, ALargeReplyToAClientThatDiedIsNotKeptForLong) {
  Rig rig;
  sim::Machine* reader = nullptr;
  const auto read = [&](Loop&, Listener&, const Request&) {
    rig.world->partition({reader});
    return Message{"", pattern(4 << 20, 1)};
  };
  sim::Machine& server = rig.add_server({.handler = read, .limits = {.large_reply_life = 20s}});
  reader = &rig.add_client({address_of(server)},
                           [](Client& client) { EXPECT_FALSE(client.call("read", Resend::harmless, 1s)); });
  rig.run([&] {
    rig.sleep(10s);
    EXPECT_GT(server.loop().counter("kernel_kept_reply_bytes"), 4 << 20);
    rig.sleep(80s);
    EXPECT_EQ(server.loop().counter("kernel_kept_reply_bytes"), 0);
  });
}

TEST(Load, APausedServerIsNotBuriedInRetries) {
  Rig rig;
  sim::Machine& server = rig.add_server();
  rig.add_client({address_of(server)}, [&](Client& client) {
    ASSERT_TRUE(client.call("open"));
    server.pause();
    Threads threads(client.kernel->loop());
    for (int i = 0; i < 1000; ++i) threads.spawn([&] { EXPECT_TRUE(rig.logged_call(client)); });
    client.kernel->loop().sleep_for(2s);
    server.resume();
    threads.join();
  });
  rig.run();
  rig.check_promise();
  EXPECT_LT(rig.world->total("kernel_retransmissions_total"), 2500);
}

TEST(Load, BulkFillsTheLinkDespiteLossAndDelayAndLetsSmallCallsPass) {
  for (const auto& [loss, delay] :
       {std::pair<double, Duration>{0, 50us}, {0.02, 50us}, {0.1, 500us}, {0.02, 10ms}}) {
    SCOPED_TRACE(std::to_string(loss) + " loss, delay " + std::to_string(delay.count()));
    Rig rig;
    rig.world->network() = {.loss = loss, .delay = delay, .link_bytes_per_second = 50'000'000};
    const Bytes bulk = pattern(60 << 20, 1);
    rig.add_client({address_of(rig.add_server(sink()))}, [&, loss, delay](Client& client) {
      Loop& loop = client.kernel->loop();
      std::vector<Duration> waits;
      Threads beside(loop);
      beside.spawn([&] {
        for (;; loop.sleep_for(2ms)) {
          const Instant start = loop.now();
          EXPECT_TRUE(client.call("small"));
          waits.push_back(loop.now() - start);
        }
      });
      const Instant start = loop.now();
      ASSERT_TRUE(client.call("bulk", Resend::never, 30s, bulk));
      EXPECT_GT(bulk.size() / seconds(loop.now() - start), 0.7 * (1 - loss) * 50e6);
      EXPECT_LT(rig.world->total("kernel_bytes_sent_total"), 1.08 * bulk.size() / (1 - loss));
      std::ranges::sort(waits);
      EXPECT_LT(waits[waits.size() / 2], 3 * delay + 3ms);
    });
    rig.run();
  }
}

TEST(Load, BulkDoesNotCollapseWhenJitterOrReorderingJoinsLoss) {
  for (const sim::Network& network : {sim::Network{.jitter = 1700us}, {.reorder = 0.9, .delay = 850us}}) {
    Rig rig;
    rig.world->network() = network;
    rig.world->network().loss = 0.1;
    rig.world->network().link_bytes_per_second = 50'000'000;
    const Bytes bulk = pattern(30 << 20, 1);
    rig.add_client({address_of(rig.add_server(sink()))}, [&](Client& client) {
      const Instant start = rig.now();
      ASSERT_TRUE(client.call("bulk", Resend::never, 30s, bulk));
      EXPECT_GT(bulk.size() / seconds(rig.now() - start), 25e6);
      EXPECT_LT(rig.world->total("kernel_bytes_sent_total"), 1.1 * bulk.size() / 0.9);
    });
    rig.run();
  }
}

TEST(Load, AMegabyteOnANewChannelTakesOneRoundTripAndOneOfRepairs) {
  Rig rig;
  rig.world->network() = {.loss = 0.02, .delay = 1250us};
  const Address server = address_of(rig.add_server(sink()));
  const Bytes bulk = pattern(1 << 20, 1);
  std::vector<Duration> times;
  for (int i = 0; i < 100; ++i) {
    rig.add_client({server}, [&, i](Client& client) {
      client.kernel->loop().sleep_for(i * 107ms);
      ASSERT_TRUE(client.call("open"));
      const Instant start = rig.now();
      ASSERT_TRUE(client.call("bulk", Resend::never, 30s, bulk));
      times.push_back(rig.now() - start);
    });
  }
  rig.run();
  std::ranges::sort(times);
  EXPECT_LT(times[90], 3 * 2500us);
}

TEST(Load, OccasionalRepliesOverALongPathEachTakeOneRoundTrip) {
  Rig rig;
  rig.world->network().delay = 5ms;
  const Bytes bulk = pattern(256 << 10, 1);
  const Serving serving{[&](auto&&...) { return Message{"", bulk}; }};
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    std::vector<Duration> times;
    for (int i = 0; i < 500; ++i) {
      rig.world->network().jitter = i % 10 == 0 ? 5ms : 10us;
      const Instant start = loop.now();
      ASSERT_TRUE(client.call("read", Resend::harmless));
      if (i % 10 != 0) times.push_back(loop.now() - start);
      loop.sleep_for(Duration(loop.random_below(Duration(400ms).count())));
    }
    std::ranges::sort(times);
    EXPECT_LT(times[times.size() * 99 / 100], 15ms);
  });
  rig.run();
}

TEST(Load, NoLossOnAQuietChannelTakesLongToRepair) {
  Rig rig;
  rig.world->network().loss = 0.02;
  const Bytes bulk = pattern(300'000, 1);
  const Serving serving{[&](Loop& loop, Listener&, const Request& request) {
    loop.sleep_for(std::stoi(request.message.body) * 1ms);
    return Message{"", bulk.slice(0, loop.random_below(2) == 0 ? 100 : loop.random_below(bulk.size()))};
  }};
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    Duration worst{};
    for (int i = 0; i < 4000; ++i) {
      const int work = std::array{0, 1, 30, 2000}[loop.random_below(4)];
      const size_t size = std::array{0, 3000, 300'000}[loop.random_below(3)];
      const Instant start = loop.now();
      ASSERT_TRUE(client.call(std::to_string(work), Resend::never, 30s, bulk.slice(0, size)));
      worst = std::max(worst, loop.now() - start - work * 1ms);
      loop.sleep_for(std::array<Duration, 4>{0ms, 20ms, 400ms, 10s}[loop.random_below(4)]);
    }
    EXPECT_LT(worst, 25ms);
  });
  rig.run();
}

TEST(Load, AmongManyCallsALostOneDoesNotWaitForItsTimer) {
  Rig rig;
  rig.world->network().loss = 0.02;
  const Serving serving{[](Loop& loop, Listener&, const Request&) {
    loop.sleep_for(6ms);
    return Message{};
  }};
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    std::vector<Duration> waits;
    ASSERT_TRUE(parallel_for(loop, 10'000, 32, [&](size_t) -> Result<void> {
      loop.sleep_for(1us * loop.random_below(1000));
      const Instant start = loop.now();
      WICK_TRY(client.call("call"));
      waits.push_back(loop.now() - start);
      return {};
    }));
    std::ranges::sort(waits);
    EXPECT_LT(waits[waits.size() * 99 / 100], 9ms);
  });
  rig.run();
}

TEST(Load, APathThatGetsLongerIsNotTakenForAQueueForLong) {
  Rig rig;
  const Bytes bulk = pattern(200'000, 1);
  rig.add_client({address_of(rig.add_server(sink()))}, [&](Client& client) {
    ASSERT_TRUE(client.call("near", Resend::never, 1s, bulk));
    rig.world->network().delay = 3ms;
    for (const Instant end = rig.now() + 5s; rig.now() < end;)
      ASSERT_TRUE(client.call("far", Resend::never, 5s, bulk));
    EXPECT_TRUE(client.call("far", Resend::never, 30ms, bulk));
  });
  rig.run();
}

TEST(Load, APathThatGotLongerWhileIdleIsNotTakenForAQueue) {
  Rig rig;
  const Bytes bulk = pattern(64'000, 1);
  rig.add_client({address_of(rig.add_server(sink()))}, [&](Client& client) {
    ASSERT_TRUE(client.call("near", Resend::never, 1s, bulk));
    rig.world->network().delay = 3ms;
    client.kernel->loop().sleep_for(500ms);
    const Instant began = rig.now();
    for (int call = 0; call < 50; ++call) ASSERT_TRUE(client.call("far", Resend::never, 5s, bulk));
    EXPECT_LT(rig.now() - began, 50 * 9ms);
  });
  rig.run();
}

TEST(Load, AHundredSendersShareALinkFairly) {
  for (const uint64_t queue : {100'000, 2'000'000}) {
    SCOPED_TRACE(queue);
    Rig rig;
    rig.world->network() = {.link_bytes_per_second = 50'000'000, .link_queue_bytes = queue};
    const Address server = address_of(rig.add_server(sink()));
    const Bytes bulk = pattern(1 << 20, 1);
    std::vector<double> times;
    for (int i = 0; i < 100; ++i) {
      rig.add_client({server}, [&](Client& client) {
        Loop& loop = client.kernel->loop();
        const Instant start = loop.now();
        loop.sleep_for(Duration(loop.random_below(Duration(100ms).count())));
        ASSERT_TRUE(client.call("bulk", Resend::never, 30s, bulk));
        times.push_back(seconds(loop.now() - start));
      });
    }
    rig.run();
    std::ranges::sort(times);
    EXPECT_GT(100 * bulk.size() / times.back(), 0.85 * 50e6);
    EXPECT_GT(times[10], 0.6 * times.back());
  }
}

}  // namespace
}  // namespace wick::testing
