// Promise 1, checked against the servers' log of executions.
#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

Serving uneven_echo() {
  return {[](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    if (loop.random_below(10) == 0) return fail(Code::busy);
    if (loop.random_below(4) == 0) loop.sleep_for(Duration(loop.random_below(Duration(20ms).count())));
    return request.message;
  }};
}

// Four threads that call until `done`, with some large requests and some short deadlines.
void keep_calling(Rig& rig, Client& client, const bool& done) {
  Loop& loop = client.kernel->loop();
  Threads threads(loop);
  for (int i = 0; i < 4; ++i) {
    threads.spawn([&] {
      while (!done) {
        const Duration timeout = loop.random_below(10) == 0 ? Duration(loop.random_below(3'000'000)) : 30s;
        std::ignore =
            rig.logged_call(client, timeout, loop.random_below(10) == 0 ? loop.random_below(100'000) : 0);
        loop.sleep_for(Duration(loop.random_below(Duration(40ms).count())));
      }
    });
  }
  threads.join();
}

void roughen(sim::Network& network) {
  network.loss = 0.1;
  network.duplicate = network.reorder = 0.1;
  network.corrupt = 0.03;
}

TEST(AtMostOnce, EveryCallSucceedsOnABadNetwork) {
  for (const uint64_t seed : test::seeds(5)) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    roughen(rig.world->network());
    rig.add_client({address_of(rig.add_server(uneven_echo()))}, [&](Client& client) {
      Threads threads(client.kernel->loop());
      for (int i = 0; i < 8; ++i) {
        threads.spawn([&] {
          for (int call = 0; call < 100; ++call)
            std::ignore = rig.logged_call(client, 30s, call % 10 == 0 ? 200'000 : 0);
        });
      }
      threads.join();
    });
    rig.run();
    rig.check_promise();
    EXPECT_EQ(rig.successes, 800);
    EXPECT_GT(rig.world->total("kernel_duplicate_requests_total"), 0);
    EXPECT_GT(rig.world->total("kernel_packets_refused_total"), 0);
  }
}

enum class Tuned : bool { as_usual, at_random };

uint64_t run_every_fault(uint64_t seed, Tuned tuned = Tuned::as_usual, size_t shards = 0) {
  Rig rig(seed);
  if (tuned == Tuned::at_random) rig.world->vary_tuning();
  roughen(rig.world->network());
  bool done = false;
  bool stop = false;
  Serving serving = uneven_echo();
  serving.stop = &stop;
  serving.threads = 4;
  serving.shards = shards;
  if (seed % 3 == 0) serving.limits.channels = 2;
  sim::Machine& server = rig.add_server(serving);
  std::vector<sim::Machine*> machines{&server};
  for (int i = 0; i < 3; ++i) {
    machines.push_back(
        &rig.add_client({address_of(server)}, [&](Client& client) { keep_calling(rig, client, done); }));
  }
  rig.run([&] {
    Loop& loop = rig.world->loop();
    for (int fault = 0; fault < 12; ++fault) {
      rig.sleep(500ms);
      const Duration length = std::array<Duration, 4>{2ms, 60ms, 1s, 7s}[loop.random_below(4)];
      sim::Machine& victim = *machines[loop.random_below(machines.size())];
      const uint64_t kind = loop.random_below(5);
      if (kind == 0) server.kill();
      if (kind == 1) stop = true;
      if (kind == 2) victim.pause();
      if (kind >= 3) rig.world->partition({&victim}, kind == 3);
      rig.sleep(length);
      stop = false;
      if (kind <= 1) rig.serve(server, serving);
      if (kind == 2) victim.resume();
      rig.world->heal();
    }
    done = true;
  });
  rig.check_promise();
  EXPECT_GT(rig.successes, 500);
  EXPECT_GT(rig.errors[Code::outcome_unknown], 0);
  return rig.world->digest();
}

TEST(AtMostOnce, HoldsHoweverEachKernelIsTuned) {
  for (const uint64_t seed : test::seeds(12)) {
    SCOPED_TRACE(seed);
    run_every_fault(seed, Tuned::at_random);
  }
}

TEST(AtMostOnce, HoldsThroughCrashesStopsPausesAndPartitions) {
  for (const uint64_t seed : test::seeds(12)) {
    SCOPED_TRACE(seed);
    run_every_fault(seed);
  }
}

TEST(AtMostOnce, HoldsOnAServerWithShards) {
  for (const uint64_t seed : test::seeds(12)) {
    SCOPED_TRACE(seed);
    run_every_fault(seed, seed % 2 == 0 ? Tuned::at_random : Tuned::as_usual, 3);
  }
}

TEST(AtMostOnce, ASeedReplaysExactly) {
  for (const size_t shards : {0, 3})
    EXPECT_EQ(run_every_fault(3, Tuned::as_usual, shards), run_every_fault(3, Tuned::as_usual, shards));
}

Serving stalling() {
  return {[](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    loop.sleep_for(1s);
    return request.message;
  }};
}

TEST(AtMostOnce, ACrashBetweenExecutingAndReplyingIsUnknownWithinSeconds) {
  for (const bool restart : {false, true}) {
    Rig rig;
    sim::Machine& server = rig.add_server(stalling());
    rig.add_client({address_of(server)}, [&](Client& client) {
      const Instant start = rig.now();
      EXPECT_EQ(code_of(rig.logged_call(client)), Code::outcome_unknown);
      EXPECT_LT(rig.now() - start, restart ? 2s : 7s);
      EXPECT_EQ(code_of(rig.logged_call(client, 2s)), restart ? Code{} : Code::unavailable);
    });
    rig.run([&] {
      rig.sleep(500ms);
      server.kill();
      if (restart) rig.serve(server);
    });
    rig.check_promise();
    EXPECT_EQ(rig.executions["call 1"], 1);
  }
}

TEST(AtMostOnce, ARestartBetweenCallsCostsNothing) {
  Rig rig;
  sim::Machine& server = rig.add_server();
  rig.add_client({address_of(server)}, [&](Client& client) {
    EXPECT_TRUE(rig.logged_call(client));
    client.kernel->loop().sleep_for(1s);
    EXPECT_TRUE(rig.logged_call(client, 10ms));
  });
  rig.run([&] {
    rig.sleep(500ms);
    server.kill();
    rig.serve(server);
  });
}

TEST(AtMostOnce, ACleanStopSaysWhichCallsNeverRan) {
  Rig rig;
  bool stop = false;
  Serving serving = stalling();
  serving.stop = &stop;
  serving.threads = 3;
  sim::Machine& server = rig.add_server(serving);
  rig.add_client({address_of(server)}, [&](Client& client) {
    Threads threads(client.kernel->loop());
    for (int i = 0; i < 500; ++i) threads.spawn([&] { std::ignore = rig.logged_call(client); });
    threads.join();
  });
  rig.run([&] {
    rig.sleep(20ms);
    stop = true;
    rig.sleep(100ms);
    rig.serve(server);
  });
  rig.check_promise();
  EXPECT_EQ(rig.errors[Code::outcome_unknown], 3);
  EXPECT_EQ(rig.successes, 497);
}

TEST(AtMostOnce, AClientPausedForMinutesGetsItsReplyOrUnknown) {
  for (const Duration pause : {5min, 20min}) {
    Rig rig;
    sim::Machine& machine = rig.add_client({address_of(rig.add_server(stalling()))}, [&](Client& client) {
      EXPECT_EQ(code_of(rig.logged_call(client, 1h, 5 << 20)),
                pause == 5min ? Code{} : Code::outcome_unknown);
      EXPECT_TRUE(rig.logged_call(client));
    });
    rig.run([&] {
      rig.sleep(500ms);
      machine.pause();
      rig.sleep(pause);
      machine.resume();
    });
    rig.check_promise();
  }
}

TEST(AtMostOnce, HoldsWhenChannelsAreForgottenUnderMemoryPressure) {
  Rig rig;
  roughen(rig.world->network());
  bool done = false;
  Serving serving = uneven_echo();
  serving.limits = {.channels = 4, .strangers = 2, .assembly_bytes = 120'000, .reply_bytes = 100'000};
  const Address server = address_of(rig.add_server(serving));
  for (int i = 0; i < 8; ++i)
    rig.add_client({server}, [&](Client& client) { keep_calling(rig, client, done); });
  rig.run([&] {
    rig.sleep(5s);
    done = true;
  });
  rig.check_promise();
  EXPECT_GT(rig.world->total("kernel_channels_evicted_total"), 20);
  EXPECT_GT(rig.world->total("kernel_busy_replies_total"), 0);
  EXPECT_GT(rig.successes, 1000);
}

}  // namespace
}  // namespace wick::testing
