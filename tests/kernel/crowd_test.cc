// More callers than a server can serve, and senders that mean to wear it out.
#include "kernel/raw_peer.h"
#include "kernel/rig.h"
#include "kernel/secure/cookies.h"
#include "kernel/secure/hello_budget.h"

namespace wick::testing {
namespace {

Serving one_at_a_time(Duration work) {
  Serving serving{[work](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    loop.sleep_for(work);
    return request.message;
  }};
  serving.threads = 1;
  return serving;
}

// Calls at random times, `gap` apart on average, whether or not earlier ones have ended.
void offer(Rig& rig, Client& client, Duration gap, Duration lasting, Duration timeout) {
  Loop& loop = client.kernel->loop();
  Threads threads(loop);
  for (const Instant end = loop.now() + lasting; loop.now() < end;) {
    loop.sleep_for(Duration(loop.random_below(2 * gap.count())));
    threads.spawn([&] { std::ignore = rig.logged_call(client, timeout); });
  }
  threads.join();
}

TEST(Crowd, IsRefusedCheaplyWhileAFavouredPeerIsServedAtOnce) {
  Rig rig;
  rig.world->network().loss = 0.02;
  Serving serving = one_at_a_time(1ms);
  const Address peer{rig.world->loop().bind({}).value()->address().ip, kServerPort};
  serving.favoured = {peer};
  const Address server = address_of(rig.add_server(serving));
  for (int i = 0; i < 300; ++i) {
    rig.add_client({server}, [&](Client& client) { offer(rig, client, 100ms, 4s, 200ms); });
  }
  rig.run([&] {
    Client favoured{.kernel = Kernel::open(rig.world->loop(), peer).value()};
    favoured.kernel->hint(key_number(1).port, server);
    rig.sleep(1s);
    const int served_before = rig.successes;
    const int64_t packets_before = rig.world->total("kernel_packets_sent_total");
    const Instant start = rig.now();
    for (; rig.now() < start + 2s; rig.sleep(50ms)) EXPECT_TRUE(rig.logged_call(favoured, 20ms));
    EXPECT_GT(rig.successes - served_before, 0.8 * 2000);
    EXPECT_LT(rig.world->total("kernel_packets_sent_total") - packets_before, 2.5 * 6000);
  });
  rig.check_promise();
  EXPECT_GT(rig.world->total("kernel_busy_replies_total"), 0);
}

TEST(Crowd, SendsAStalledServerOnlyAFewPacketsEachAndGivesUpForCertain) {
  Rig rig;
  sim::Machine& server = rig.add_server();
  for (int i = 0; i < 50; ++i) {
    rig.add_client({address_of(server)}, [&](Client& client) { offer(rig, client, 5ms, 2s, 100ms); });
  }
  rig.run([&] {
    rig.sleep(500ms);
    server.pause();
    const int64_t before = rig.world->total("kernel_packets_sent_total");
    rig.sleep(140ms);
    // Each has made 28 calls meanwhile.
    EXPECT_LT(rig.world->total("kernel_packets_sent_total") - before, 50 * 16);
    rig.sleep(860ms);
    server.resume();
  });
  rig.check_promise();
  EXPECT_LT(rig.errors[Code::outcome_unknown], 50 * 6);
}

// As after an outage. The handlers block, so the calls are in progress and no queue shows.
TEST(Crowd, ThatFillsAPortWaitsAtItsClients) {
  Rig rig;
  rig.world->network().loss = 0.02;
  Serving serving = one_at_a_time(1s);
  serving.threads = serving.limits.calls_in_progress = 2000;
  const Address server = address_of(rig.add_server(serving));
  for (int i = 0; i < 100; ++i) {
    rig.add_client({server}, [&](Client& client) {
      EXPECT_TRUE(parallel_for(client.kernel->loop(), 200, 200, [&](size_t) -> Result<void> {
        WICK_TRY(rig.logged_call(client));
        return {};
      }));
    });
  }
  const Instant start = rig.now();
  rig.run();
  rig.check_promise();
  EXPECT_LT(rig.now() - start, 10s / 0.8);
  EXPECT_LT(rig.world->total("kernel_packets_sent_total"), 3 * 20'000);
}

TEST(Crowd, OfOneClientKeepsEveryThreadOfASlowServiceBusy) {
  Rig rig;
  Serving serving = one_at_a_time(30ms);
  serving.threads = 4;
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    const Instant start = loop.now();
    EXPECT_TRUE(parallel_for(loop, 800, 24, [&](size_t) -> Result<void> {
      WICK_TRY(rig.logged_call(client));
      return {};
    }));
    EXPECT_LT(loop.now() - start, 800 / 4 * 30ms * 1.03);
  });
  rig.run();
}

bool is_welcome(const std::string& datagram) {
  return kernel::read_prefix(datagram)->type == kernel::PacketType::welcome;
}

TEST(Hellos, AFloodGetsFewKeyExchangesAndDelaysNoReturningClient) {
  Rig rig;
  const Address server = address_of(rig.add_server());
  for (int i = 0; i < 700; ++i) {
    rig.add_client({server}, [&](Client& client) {
      client.kernel->loop().sleep_for(1s);
      EXPECT_TRUE(rig.logged_call(client, 1s));
    });
  }
  rig.run([&] {
    RawPeer stranger(rig.world->loop(), {});
    for (int i = 0; i < 10'000; ++i, rig.sleep(200us)) {
      stranger.send_datagram(
          server,
          kernel::ClientHandshake(kernel::Ephemerals::make(rig.world->loop()), key_number(1).port).hello());
    }
    EXPECT_LT(std::ranges::count_if(stranger.heard, is_welcome), 200);
  });
  rig.check_promise();
}

// To the server, a forged sender is one that never answers what is sent to it.
TEST(Hellos, AFloodFromForgedAddressesDelaysNoClient) {
  Rig rig;
  const Address server = address_of(rig.add_server());
  for (int i = 0; i < 100; ++i) {
    rig.add_client({server}, [&](Client& client) {
      client.kernel->loop().sleep_for(1s);
      EXPECT_TRUE(rig.logged_call(client, 10ms));
    });
  }
  rig.run([&] {
    Loop& loop = rig.world->loop();
    const PortKey ephemeral = kernel::Ephemerals::make(loop);
    for (int machine = 0; machine < 50; ++machine) {
      sim::Machine& forger = rig.world->add_machine("forger" + std::to_string(machine));
      forger.start([&forger, server, ephemeral] {
        Loop& own = forger.loop();
        for (int i = 0; i < 600; ++i, own.sleep_for(2ms)) {
          PortKey fresh = ephemeral;
          own.fill_random(fresh.public_key);
          own.bind({}).value()->send(server,
                                     as_octets(kernel::ClientHandshake(fresh, key_number(1).port).hello()));
        }
      });
    }
    rig.sleep(1300ms);
    EXPECT_GT(rig.world->total("kernel_hellos_dropped_total"), 15'000);
  });
  rig.check_promise();
}

TEST(Hellos, AFloodFromAFavouredAddressGetsFewKeyExchangesAndDoesNotKeepThePeerOut) {
  Rig rig;
  const Address peer{rig.world->loop().bind({}).value()->address().ip, kServerPort};
  const Address server = address_of(rig.add_server({.favoured = {peer}}));
  rig.run([&] {
    Loop& loop = rig.world->loop();
    {
      RawPeer forger(loop, peer);
      PortKey ephemeral = kernel::Ephemerals::make(loop);
      for (int i = 0; i < 5000; ++i, rig.sleep(200us)) {
        loop.fill_random(ephemeral.public_key);
        forger.send_datagram(server, kernel::ClientHandshake(ephemeral, key_number(1).port).hello());
      }
      EXPECT_LT(std::ranges::count_if(forger.heard, is_welcome), 120);
    }
    Client favoured{.kernel = Kernel::open(loop, peer).value()};
    favoured.kernel->hint(key_number(1).port, server);
    EXPECT_TRUE(rig.logged_call(favoured, 1ms));
  });
}

TEST(Hellos, ACookieIsGoodOnlyForItsAddressAndChannelAndForAWhile) {
  Rig rig;
  rig.run([&] {
    kernel::Cookies cookies(rig.world->loop());
    const kernel::Cookie cookie = cookies.make({1, 1}, 1);
    EXPECT_FALSE(cookies.proves(cookie, {2, 1}, 1));
    EXPECT_FALSE(cookies.proves(cookie, {1, 2}, 1));
    EXPECT_FALSE(cookies.proves(cookie, {1, 1}, 2));
    EXPECT_FALSE(kernel::Cookies(rig.world->loop()).proves(cookie, {1, 1}, 1));
    rig.sleep(59s);
    EXPECT_TRUE(cookies.proves(cookie, {1, 1}, 1));
    rig.sleep(62s);
    EXPECT_FALSE(cookies.proves(cookie, {1, 1}, 1));
  });
}

TEST(Hellos, ManyAddressesOfOneMachineLeaveRoomForOthersAndAllHaveALimit) {
  kernel::HelloBudget budget;
  Instant now(1h);
  const auto granted_in_a_second = [&](uint32_t machines) {
    int granted = 0;
    for (uint32_t i = 0; i < 100'000; ++i, now += 10us) {
      granted += budget.spend({1 + i % machines, static_cast<uint16_t>(i)}, now) ? 1 : 0;
    }
    return granted;
  };
  EXPECT_LT(granted_in_a_second(1), 5200);
  EXPECT_NEAR(granted_in_a_second(1), 1000, 10);
  EXPECT_GT(granted_in_a_second(5000), 8000);
  EXPECT_NEAR(granted_in_a_second(5000), 2500, 10);
}

TEST(Hellos, MachinesThatFloodFromTheirOwnAddressesKeepNoOtherOut) {
  for (const uint32_t flooders : {3, 100}) {
    kernel::HelloBudget budget;
    Instant now(1h);
    int refused = 0;
    for (uint32_t i = 0; i < 1'000'000; ++i, now += 20us) {
      budget.spend({1 + i % flooders, static_cast<uint16_t>(i)}, now);
      // From the tenth second on, 500 other machines each open two channels a second.
      if (i >= 500'000 && i % 50 == 0) refused += budget.spend({1000 + i / 50 % 500, 1}, now) ? 0 : 1;
    }
    EXPECT_EQ(refused, 0) << flooders;
  }
}

TEST(Keys, AreReplacedUnderLoadWithNoCallNoticing) {
  Rig rig;
  rig.world->network().loss = 0.02;
  const KernelLimits limits{.packets_per_key = 2000};
  Serving serving = one_at_a_time(2ms);
  serving.threads = 8;
  serving.limits = limits;
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    client.kernel = Kernel::open(client.machine->loop(), {}, limits).value();
    client.kernel->set_resolver(&client.resolver);
    EXPECT_TRUE(parallel_for(client.machine->loop(), 4000, 8, [&](size_t i) -> Result<void> {
      WICK_TRY(rig.logged_call(client, 1s, i % 10 == 0 ? 50'000 : 0));
      return {};
    }));
  });
  rig.run();
  rig.check_promise();
  EXPECT_GT(rig.world->total("kernel_handshakes_total"), 20);
}

TEST(Keys, ThatAClientWillNotGiveUpAreDroppedByTheServer) {
  Rig rig;
  const Address server = address_of(rig.add_server({.limits = {.packets_per_key = 100}}));
  rig.run([&] {
    RawPeer client(rig.world->loop(), {});
    rig.sleep(1ms);
    client.connect(key_number(1).port, server);
    const std::string ping(1, std::to_underlying(kernel::FrameType::ping));
    for (int i = 0; i < 60; ++i) {
      rig.sleep(1ms);
      client.send_frames(ping);
    }
    EXPECT_EQ(rig.world->total("kernel_server_channels"), 0);
    EXPECT_GT(client.heard.size(), 50);
  });
}

}  // namespace
}  // namespace wick::testing
