// Signals, kills and pauses take effect once, and say truly whether they did.
#include <gtest/gtest.h>

#include <csignal>

#include "protocol/process.wick.h"
#include "run/studio.h"
#include "wick/processes.h"
#include "wick/service.h"

namespace wick::test {
namespace {

Processes processes(Studio& studio) { return Processes(studio.cluster.client()); }
Kernel& kernel(Studio& studio) { return studio.cluster.client().session.kernel(); }

Capability restricted(Studio& studio, const Capability& capability, Rights keep) {
  return must(object::restrict(kernel(studio), capability, keep, studio.now() + 10s));
}

Capability spawn(Studio& studio, Body body, const std::map<std::string, Capability>& segments = {}) {
  return must(processes(studio).spawn("p0", studio.command(std::move(body)), segments));
}

TEST(Control, APauseThatWasHeldUpDoesNotUndoALaterResume) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Studio::test(seed, {.processors = 1}, [](Studio& studio) {
      const Capability process = spawn(studio, lasting(20s));
      sim::Network& network = studio.cluster.world().network();
      const sim::Network usual = network;
      network.delay = 8s;
      Threads healer(studio.cluster.loop());
      healer.spawn([&] {
        studio.sleep(5500ms);
        network = usual;
      });
      ASSERT_OK(processes(studio).pause(process));
      ASSERT_OK(processes(studio).resume(process));
      EXPECT_OK(processes(studio).wait(process, studio.now() + 1min));
    });
  }
}

TEST(Control, APauseThatArrivesAfterALaterResumeDoesNothing) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability process = spawn(studio, lasting(5s));
    proto::ProcessStub server(kernel(studio));
    const proto::Turn turn = must(server.take_turn(process, {}, {studio.now() + 1s}));
    ASSERT_OK(processes(studio).resume(process));
    ASSERT_OK(server.pause(process, turn, {studio.now() + 1s}));
    EXPECT_OK(processes(studio).wait(process, studio.now() + 1min));
  });
}

TEST(Control, AnOrderThatFailedForCertainNeverTakesEffect) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    for (const auto order : {&Processes::pause, &Processes::kill}) {
      const Capability process = spawn(studio, lasting(5s));
      studio.cluster.machine("p0").pause();
      Client hurried = studio.cluster.client();
      hurried.timeout = 1s;
      const Result<void> ordered = (Processes(hurried).*order)(process);
      studio.cluster.machine("p0").resume();
      ASSERT_FALSE(ordered);
      if (ordered.error().code == Code::outcome_unknown) continue;
      EXPECT_EQ(must(processes(studio).wait(process, studio.now() + 1min)).status, 0);
    }
  });
}

TEST(Control, ALatePulseOfADeadBootDisturbsNobody) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(10s));
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    proto::Heartbeat late;
    late.mutable_boot()->set_name("p0");
    late.mutable_boot()->set_port(PortKey::from_secret(Secret{1}).port.wire());
    late.mutable_boot()->set_secret(std::string(sizeof(Secret), '\0'));
    late.mutable_boot()->set_slots(2);
    const Via via{studio.now() + 5s, studio.cluster.keys().group_key(kRunGroup).port};
    EXPECT_FALSE(proto::PoolStub(kernel(studio)).pulse(studio.cluster.config("p0").pool_pass, late, via));
    EXPECT_EQ(studio.status_of(job), 0);
  });
}

TEST(Control, WithOnlyWAJobCanBeSignalledAndAKillWaitsForItsEnd) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability signalled = studio.submit(lasting(1h));
    const Capability killed = studio.submit(lasting(1h));
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 2; }));
    EXPECT_CODE(studio.jobs().processes(restricted(studio, signalled, kDestroy)), Code::denied);
    ASSERT_OK(studio.jobs().signal(restricted(studio, signalled, kWrite), SIGTERM));
    EXPECT_EQ(studio.status_of(signalled), 128 + SIGTERM);

    studio.cluster.machine("p0").pause();
    ASSERT_OK(studio.jobs().kill(restricted(studio, killed, kWrite)));
    EXPECT_EQ(must(studio.jobs().status(killed)).state(), proto::KILLED);
    studio.cluster.machine("p0").resume();
  });
}

TEST(Control, RevokingASegmentKillsTheProcessesThatHaveIt) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability segment = must(processes(studio).create_segment("p0", 10));
    const Capability holder = spawn(studio, lasting(10s), {{"s", segment}});
    const Capability other =
        spawn(studio, lasting(10s), {{"s", must(processes(studio).create_segment("p0", 10))}});
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 2; }));
    ASSERT_OK(object::revoke(kernel(studio), segment, studio.now() + 10s));
    EXPECT_EQ(studio.running(), 1);
    EXPECT_EQ(must(processes(studio).wait(holder)).reason, "one of its segments was revoked");
    EXPECT_EQ(must(processes(studio).wait(other)).status, 0);
  });
}

TEST(Control, AReaderCannotTakeOutputFromAnother) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability reader = restricted(studio, spawn(studio, lasting(1h)), kRead);
    proto::OutputRequest request;
    EXPECT_OK(proto::ProcessStub(kernel(studio)).read_output(reader, request, {studio.now() + 10s}));
    request.set_whole(true);
    EXPECT_CODE(proto::ProcessStub(kernel(studio)).read_output(reader, request, {studio.now() + 10s}),
                Code::denied);
  });
}

TEST(Control, ASignalSucceedsThoughOtherFramesEndMeanwhile) {
  Studio::test({.processors = 2, .slots = 8}, [](Studio& studio) {
    studio.cluster.world().network().delay = 2ms;
    const Capability job = studio.submit([&](Execution& run) { return run.exit_after(studio.random(20ms)); },
                                         {.frames = "1-10000"});
    for (int round = 0; round < 20; ++round) {
      studio.sleep(50ms);
      EXPECT_OK(studio.jobs().signal(job, SIGTERM));
    }
  });
}

TEST(Control, ASignalThatReachesOnlySomeFramesIsNoDefiniteError) {
  Studio::test({.processors = 2, .slots = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1h), {.frames = "1-2"});
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 2; }));
    studio.cluster.kill("p1");
    EXPECT_CODE(studio.jobs().signal(job, SIGTERM), Code::incomplete);
  });
}

TEST(Control, ANewLeaderShowsTheAttemptsThatItHasNotHeardFrom) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1h));
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    studio.cluster.machine("p0").pause();
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    EXPECT_EQ(must(studio.jobs().processes(job)).size(), 1);
    EXPECT_FALSE(studio.history(job).at(0).process().empty());
    studio.cluster.machine("p0").resume();
  });
}

}  // namespace
}  // namespace wick::test
