// One channel's experience of a server spares the next calls the same.
#include "kernel/rig.h"

namespace wick::testing {
namespace {

TEST(ServerNews, AServerThatIsBehindGetsEachRareCallOnce) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    const auto call_seldom = [&](int times) {
      for (; times > 0; --times, loop.sleep_for(400ms)) EXPECT_TRUE(client.call("", Resend::harmless));
    };
    call_seldom(2);
    rig.world->network().delay = 40ms;
    call_seldom(2);
    const int64_t before = loop.counter("kernel_packets_sent_total");
    call_seldom(10);
    EXPECT_EQ(loop.counter("kernel_packets_sent_total") - before, 10);
  });
  rig.run();
}

TEST(ServerNews, ALastingQueueBeforeAServerIsNotFedWithRepeats) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    const auto call_often = [&](int times, Threads& threads) {
      for (; times > 0; --times, loop.sleep_for(20ms))
        threads.spawn([&] { EXPECT_TRUE(client.call("", Resend::harmless)); });
    };
    Threads threads(loop);
    call_often(50, threads);
    rig.world->network().delay = 300ms;
    call_often(100, threads);
    const int64_t before = loop.counter("kernel_retransmissions_total");
    call_often(100, threads);
    EXPECT_EQ(loop.counter("kernel_retransmissions_total") - before, 0);

    rig.world->network().delay = 500us;
    threads.join();
    EXPECT_TRUE(client.call("", Resend::harmless));
    rig.world->network().loss = 1;
    Timer mend(loop, [&] { rig.world->network().loss = 0; });
    const Instant began = loop.now();
    mend.start(began + 1ms);
    EXPECT_TRUE(client.call("", Resend::harmless));
    EXPECT_LT((loop.now() - began) / 1ms, 150);
  });
  rig.run();
}

TEST(ServerNews, OneLateAnswerDoesNotMakeTheNextLossCostMuch) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    EXPECT_TRUE(client.call("", Resend::harmless));
    rig.world->network().delay = 100ms;
    EXPECT_TRUE(client.call("", Resend::harmless));
    loop.sleep_for(500ms);
    rig.world->network().delay = 500us;

    rig.world->network().loss = 1;
    Timer mend(loop, [&] { rig.world->network().loss = 0; });
    const Instant began = loop.now();
    mend.start(began + 1ms);
    EXPECT_TRUE(client.call("", Resend::harmless));
    EXPECT_LT((loop.now() - began) / 1ms, 150);
  });
  rig.run();
}

TEST(BusyServer, IsSeldomAskedAgainByACallThatMeansToWait) {
  Rig rig;
  int asked = 0;
  sim::Machine& server = rig.add_server({[&](Loop&, Listener&, const Request&) -> Result<Message> {
    ++asked;
    return fail(Code::busy);
  }});
  rig.add_client({address_of(server)}, [&](Client& client) {
    const CallOptions options{.deadline = client.kernel->loop().now() + 300ms, .keep_alive = 10s};
    EXPECT_FALSE(client.kernel->trans({Serving().key.port}, 1, {}, options));
    EXPECT_GE(asked, 2);
    EXPECT_LE(asked, 3);
  });
  rig.run();
}

TEST(ServerNews, OneChannelFindsARestartOutForAll) {
  Rig rig;
  sim::Machine& server = rig.world->add_machine("server");
  const auto serve = [&] {
    const auto kernel = Kernel::open(server.loop(), address_of(server)).value();
    std::ignore = parallel_for(server.loop(), 2, 2, [&](size_t port) -> Result<void> {
      for (const auto listener = kernel->listen(key_number(1 + port));;)
        listener->put_reply(listener->get_request(), Message());
    });
  };
  server.start(serve);
  rig.add_client({address_of(server)}, [&](Client& client) {
    const auto call = [&](uint8_t port, Resend resend) {
      return client.call("", resend, 5s, {}, key_number(1 + port).port);
    };
    for (const uint8_t port : {0, 1, 0}) EXPECT_TRUE(call(port, Resend::never));
    server.kill();
    server.start(serve);
    EXPECT_TRUE(call(0, Resend::harmless));
    // On its old channel this call would end as `outcome_unknown`.
    EXPECT_TRUE(call(1, Resend::never));
  });
  rig.run();
}

}  // namespace
}  // namespace wick::testing
