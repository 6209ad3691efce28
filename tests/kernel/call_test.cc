// Calls on a healthy network, and what they cost.
#include <gmock/gmock.h>

#include "kernel/rig.h"
#include "kernel/wire/packet.h"

namespace wick::testing {
namespace {

using ::testing::HasSubstr;

Serving slow_echo(Duration time) {
  return {[time](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    loop.sleep_for(time);
    return request.message;
  }};
}

int64_t packets(Rig& rig) { return rig.world->total("kernel_packets_sent_total"); }

TEST(Call, CarriesMessagesOfEverySize) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    for (size_t size = kernel::kChunkSize - 100; size < kernel::kChunkSize + 20; ++size) {
      ASSERT_TRUE(rig.logged_call(client, 30s, size));
      ASSERT_TRUE(rig.logged_call(client, 30s, size + kernel::kChunkSize));
    }
    for (const size_t size : {0, 1, 100'000, 64 << 20}) ASSERT_TRUE(rig.logged_call(client, 30s, size));
    const std::string body(pattern(300'000, 1).view());
    EXPECT_TRUE(client.call(body, Resend::never, 1s, pattern(5000, 2))->body == body);
    EXPECT_EQ(code_of(client.call("x", Resend::never, 1s, pattern(kMaxMessageSize, 1))), Code::too_large);
  });
  rig.run();
  rig.check_promise();
}

TEST(Call, PassesOnTheHandlersError) {
  Rig rig;
  auto& server = rig.add_server({[](auto&&...) { return fail(Code::denied, "no entry"); }});
  rig.add_client({address_of(server)}, [&](Client& client) {
    const auto reply = client.call("x");
    ASSERT_EQ(code_of(reply), Code::denied);
    EXPECT_EQ(reply.error().message, "no entry");
  });
  rig.run();
}

TEST(Call, ReachesAPortOfItsOwnKernel) {
  Rig rig;
  rig.add_client({}, [&](Client& client) {
    const auto listener = client.kernel->listen(key_number(1));
    Threads threads(client.kernel->loop());
    threads.spawn([&] { listener->put_reply(listener->get_request(), Message{"me"}); });
    client.resolver.addresses = {client.kernel->address()};
    EXPECT_EQ(client.call("who")->body, "me");
  });
  rig.run();
}

TEST(Call, CostsTwoPacketsAndCallsMadeTogetherShareThem) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    ASSERT_TRUE(client.call("open"));
    EXPECT_EQ(packets(rig), 4);
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(rig.logged_call(client));
    EXPECT_EQ(packets(rig), 204);
    Threads threads(client.kernel->loop());
    for (int i = 0; i < 10; ++i) threads.spawn([&] { std::ignore = rig.logged_call(client); });
    threads.join();
    EXPECT_EQ(packets(rig), 206);
  });
  rig.run();
}

TEST(Call, LearnsHowLongAnOperationTakes) {
  Rig rig;
  rig.add_client({address_of(rig.add_server(slow_echo(2ms)))}, [&](Client& client) {
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(rig.logged_call(client));
    EXPECT_LT(packets(rig), 420);
  });
  rig.run();
}

TEST(Call, LongPollsCostOneSlowPingForAll) {
  Rig rig;
  rig.add_client({address_of(rig.add_server(slow_echo(1h)))}, [&](Client& client) {
    Threads threads(client.kernel->loop());
    for (int i = 0; i < 50; ++i) threads.spawn([&] { EXPECT_TRUE(rig.logged_call(client, 2h)); });
    threads.join();
    EXPECT_LT(client.kernel->loop().counter("kernel_packets_sent_total"), 3600 * 1.3);
  });
  rig.run();
  rig.check_promise();
}

TEST(Call, AWatchMayAskForFewerPings) {
  Rig rig;
  rig.add_client({address_of(rig.add_server(slow_echo(100s)))}, [&](Client& client) {
    EXPECT_TRUE(client.kernel->trans({key_number(1).port}, 1, {}, {.keep_alive = 10s}));
    EXPECT_LT(client.kernel->loop().counter("kernel_packets_sent_total"), 15);
  });
  rig.run();
}

TEST(Call, TheServerRepairsTheLostReplyOfASlowCall) {
  Rig rig;
  rig.world->network().loss = 0.1;
  rig.add_client({address_of(rig.add_server(slow_echo(2s)))}, [&](Client& client) {
    ASSERT_TRUE(client.call("open"));
    for (int i = 0; i < 200; ++i) {
      const Instant start = rig.now();
      ASSERT_TRUE(client.call("poll", Resend::harmless));
      ASSERT_LT(rig.now() - start, 2s + 30ms);
    }
  });
  rig.run();
}

TEST(Call, AChannelLastUsedInABurstStillRepairsALossQuickly) {
  Rig rig;
  rig.world->network().delay = 40ms;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    ASSERT_TRUE(client.call("slow"));
    rig.world->network().delay = 50us;
    client.kernel->loop().sleep_for(1s);
    rig.world->partition({client.machine});
    Threads threads(client.kernel->loop());
    threads.spawn([&] { EXPECT_TRUE(client.call("quick", Resend::harmless, 5ms)); });
    client.kernel->loop().sleep_for(1ms);
    rig.world->heal();
    threads.join();
  });
  rig.run();
}

TEST(Call, ADeadlineIsUnknownOnlyIfTheCallMayMatter) {
  Rig rig;
  rig.add_client({address_of(rig.add_server(slow_echo(2s)))}, [&](Client& client) {
    EXPECT_EQ(code_of(client.call("a", Resend::never, 1s)), Code::outcome_unknown);
    EXPECT_EQ(code_of(client.call("b", Resend::harmless, 1s)), Code::timeout);
    EXPECT_EQ(code_of(client.call("c", Resend::never, 0s)), Code::timeout);
    EXPECT_TRUE(client.call("d"));
  });
  rig.run();
  EXPECT_EQ(rig.executions["c"], 0);
}

TEST(Call, AQueuedCallThatIsAbandonedNeverRuns) {
  Rig rig;
  Serving serving = slow_echo(1s);
  serving.threads = 1;
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Threads first(client.kernel->loop());
    first.spawn([&] { EXPECT_TRUE(client.call("first")); });
    Threads second(client.kernel->loop());
    second.spawn([&] { std::ignore = client.call("second"); });
    client.kernel->loop().sleep_for(100ms);
    second.cancel();
    first.join();
  });
  rig.run();
  EXPECT_EQ(rig.executions["second"], 0);
}

TEST(Call, APortThatNobodyServesIsUnavailable) {
  Rig rig;
  rig.add_client({}, [&](Client& client) {
    const Instant start = rig.now();
    const auto reply = client.call("x");
    ASSERT_EQ(code_of(reply), Code::unavailable);
    EXPECT_THAT(reply.error().message, HasSubstr("nobody serves it"));
    EXPECT_LT(rig.now() - start, 4s);
  });
  rig.run();
}

TEST(Call, AnIdleChannelIsReplacedBeforeTheServerForgetsIt) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    for (const Duration idle : {8min, 9min, 10min, 11min, 120min}) {
      ASSERT_TRUE(rig.logged_call(client));
      client.kernel->loop().sleep_for(idle);
    }
    EXPECT_EQ(rig.world->total("kernel_server_channels"), 0);
    EXPECT_EQ(rig.world->total("kernel_client_channels"), 0);
  });
  rig.run();
}

}  // namespace
}  // namespace wick::testing
